package depot.raft.ratis;

import depot.raft.transport.NettyResources;
import depot.raft.transport.PeerClient;
import depot.raft.transport.PeerMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;

/// The heartbeats of all the groups that this node leads: one message to each peer, sent and
/// answered on the network's own threads. What an idle node pays for is waking threads, and a Raft
/// heartbeat wakes a dozen.
///
/// Only good news is handled here. A [GroupHeartbeat] that is refused, lost or late rouses its
/// [LogSender], which then sends an ordinary append.
final class HeartbeatBatcher implements AutoCloseable {
  static final Duration PERIOD = RatisSettings.MIN_ELECTION_TIMEOUT.dividedBy(2);

  /// A peer that is merely slow is given time, since rousing would add to its load.
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private record Sleeper(LogSender feeder, GroupHeartbeat beat) {}

  private record Message(List<Sleeper> sleepers, long sentAtNanos) {}

  private final PeerClient dialer;
  private final Set<LogSender> feeders = ConcurrentHashMap.newKeySet();

  /// Only the timer uses this.
  private final Map<String, Vein> veins = new HashMap<>();

  private final Future<?> timer;

  HeartbeatBatcher(PeerClient dialer, NettyResources network) {
    this.dialer = dialer;
    long nanos = PERIOD.toNanos();
    timer = network.loop().scheduleWithFixedDelay(this::beat, nanos, nanos, TimeUnit.NANOSECONDS);
  }

  void add(LogSender feeder) {
    feeders.add(feeder);
  }

  void remove(LogSender feeder) {
    feeders.remove(feeder);
  }

  private void beat() {
    var byPeer = new HashMap<String, List<Sleeper>>();
    for (LogSender feeder : feeders) {
      List<Sleeper> sleepers = byPeer.computeIfAbsent(feeder.peer(), _ -> new ArrayList<>());
      feeder.vouchForFollower();
      feeder.beat().ifPresent(beat -> sleepers.add(new Sleeper(feeder, beat)));
    }
    veins.values().removeIf(vein -> vein.endUnless(byPeer.containsKey(vein.peer)));
    byPeer.forEach(this::send);
  }

  private void send(String peer, List<Sleeper> sleepers) {
    if (sleepers.isEmpty()) {
      return;
    }
    try {
      if (!veins.containsKey(peer)) {
        veins.put(peer, new Vein(peer, dialer.line(peer)));
      }
      veins.get(peer).send(sleepers);
    } catch (IOException | RuntimeException unsent) {
      sleepers.forEach(sleeper -> sleeper.feeder.rouse());
    }
  }

  /// The stream to one peer.
  private final class Vein extends ClientCall.Listener<byte[]> {
    private final String peer;
    private final PeerClient.Line line;
    private final ClientCall<byte[], byte[]> stream;
    private final Queue<Message> unanswered = new ConcurrentLinkedQueue<>();
    private volatile boolean broken;

    Vein(String peer, PeerClient.Line line) {
      this.peer = peer;
      this.line = line;
      CallOptions inPlace = CallOptions.DEFAULT.withExecutor(Runnable::run);
      stream = line.channel.newCall(PeerMethod.PULSE.method(), inPlace);
      stream.start(this, new Metadata());
      stream.request(Integer.MAX_VALUE);
    }

    void send(List<Sleeper> sleepers) {
      unanswered.add(new Message(sleepers, System.nanoTime()));
      stream.sendMessage(GroupHeartbeat.encode(sleepers.stream().map(Sleeper::beat).toList()));
    }

    /// Returns whether it has ended, as it also does if it is late, broken or on a dropped line.
    boolean endUnless(boolean wanted) {
      if (wanted && !broken && !late() && !line.channel.isShutdown()) {
        return false;
      }
      rouseUnanswered();
      stream.cancel("ended by the caller", null);
      return true;
    }

    private boolean late() {
      Message oldest = unanswered.peek();
      return oldest != null
          && System.nanoTime() - oldest.sentAtNanos > dialer.tempo().stretch(TIMEOUT).toNanos();
    }

    @Override
    public void onMessage(byte[] reply) {
      line.prove();
      BitSet accepted = BitSet.valueOf(reply);
      Message answered = unanswered.remove();
      dialer.tempo().noteArrival(answered.sentAtNanos);
      List<Sleeper> sleepers = answered.sleepers;
      for (int i = 0; i < sleepers.size(); i++) {
        if (accepted.get(i)) {
          sleepers.get(i).feeder.noteAnswer();
        } else {
          sleepers.get(i).feeder.rouse();
        }
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      broken = true;
      rouseUnanswered();
    }

    private void rouseUnanswered() {
      unanswered.stream()
          .flatMap(message -> message.sleepers.stream())
          .forEach(sleeper -> sleeper.feeder.rouse());
    }
  }

  @Override
  public void close() {
    timer.cancel(false);
  }
}
