package depot.raft.ratis;

import depot.raft.transport.NettyResources;
import depot.raft.transport.ReplicationClient;
import depot.raft.transport.ReplicationMethod;
import depot.runtime.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoop;

/// The heartbeats of all the groups that this node leads: one message to each peer, sent and
/// answered on the network's own threads. An idle node spends its processor time on waking threads,
/// and each of Ratis's own heartbeats wakes about a dozen.
///
/// A peer that is being sent entries gets heartbeats more often, so that its [Takeover] can notice
/// a failure sooner. An overloaded node omits those, and says so: they would add to the load, and
/// its peers wait longer anyway.
///
/// Only accepted heartbeats are handled here. A [GroupHeartbeat] that is refused, lost or late
/// wakes its [LogSender], which then sends an ordinary append.
final class HeartbeatBatcher implements AutoCloseable {

  private record Entry(LogSender sender, GroupHeartbeat heartbeat) {}

  private record Message(List<Entry> entries, long sentAtNanos) {}

  private final ReplicationClient peerClient;
  private final Set<LogSender> senders = ConcurrentHashMap.newKeySet();

  /// Only the timer uses this.
  private final Map<String, HeartbeatStream> streams = new HashMap<>();

  /// The peers whose latest stream was given up as overdue. Only the timer adds to this.
  private final Set<String> timedOut = ConcurrentHashMap.newKeySet();

  private final EventLoop thread;
  private final Future<?> timer;
  private final AtomicBoolean busyTimerSet = new AtomicBoolean();

  /// Only the timer uses this. It changes just before every peer is told.
  private boolean overloaded;

  HeartbeatBatcher(ReplicationClient peerClient, NettyResources network) {
    this.peerClient = peerClient;
    long nanos = Timing.Raft.HEARTBEAT_PERIOD.toNanos();
    thread = network.loop().next();
    timer = thread.scheduleWithFixedDelay(this::sendAll, nanos, nanos, TimeUnit.NANOSECONDS);
  }

  /// Starts the faster heartbeats, which go on for as long as a sender [is busy][LogSender#isBusy].
  void noteBusy() {
    if (!busyTimerSet.get() && busyTimerSet.compareAndSet(false, true)) {
      long nanos = Timing.Raft.BUSY_HEARTBEAT_PERIOD.toNanos();
      var _ = thread.schedule(this::sendToBusyPeers, nanos, TimeUnit.NANOSECONDS);
    }
  }

  void add(LogSender sender) {
    senders.add(sender);
  }

  void remove(LogSender sender) {
    senders.remove(sender);
  }

  private void sendAll() {
    boolean wasOverloaded = overloaded;
    overloaded = peerClient.adaptiveTimeout().isOverloaded();
    if (wasOverloaded && !overloaded) {
      noteBusy();
    }
    Map<String, List<Entry>> byPeer = collect(senders);
    streams.values().removeIf(stream -> stream.closeUnless(byPeer.containsKey(stream.peer)));
    timedOut.retainAll(byPeer.keySet());
    byPeer.forEach(this::send);
  }

  private void sendToBusyPeers() {
    busyTimerSet.set(false);
    List<LogSender> busy = senders.stream().filter(LogSender::isBusy).toList();
    if (!overloaded && !busy.isEmpty() && !timer.isCancelled()) {
      noteBusy();
      streams.values().removeIf(stream -> stream.closeUnless(true));
      collect(busy).forEach(this::send);
    }
  }

  private static Map<String, List<Entry>> collect(Collection<LogSender> senders) {
    var byPeer = new HashMap<String, List<Entry>>();
    for (LogSender sender : senders) {
      List<Entry> entries = byPeer.computeIfAbsent(sender.peer(), _ -> new ArrayList<>());
      sender.markFollowerResponsive();
      sender.heartbeat().ifPresent(heartbeat -> entries.add(new Entry(sender, heartbeat)));
    }
    return byPeer;
  }

  private void send(String peer, List<Entry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    try {
      if (!streams.containsKey(peer)) {
        streams.put(peer, new HeartbeatStream(peer, peerClient.connection(peer)));
      }
      streams.get(peer).send(entries);
    } catch (IOException | RuntimeException | Error unsent) {
      entries.forEach(entry -> entry.sender.wake());
    }
  }

  /// The stream to one peer.
  private final class HeartbeatStream extends ClientCall.Listener<byte[]> {
    private final String peer;
    private final ReplicationClient.Connection connection;
    private final ClientCall<byte[], byte[]> call;
    private final Queue<Message> unanswered = new ConcurrentLinkedQueue<>();
    private volatile boolean broken;

    HeartbeatStream(String peer, ReplicationClient.Connection connection) {
      this.peer = peer;
      this.connection = connection;
      CallOptions inPlace = CallOptions.DEFAULT.withExecutor(Runnable::run);
      call = connection.channel.newCall(ReplicationMethod.HEARTBEATS.method(), inPlace);
      call.start(this, new Metadata());
      call.request(Integer.MAX_VALUE);
    }

    void send(List<Entry> entries) {
      unanswered.add(new Message(entries, System.nanoTime()));
      call.sendMessage(
          GroupHeartbeat.encode(entries.stream().map(Entry::heartbeat).toList(), overloaded));
    }

    /// Closes the stream if it is unwanted, overdue, broken or on a dropped connection, and returns
    /// whether it did.
    boolean closeUnless(boolean wanted) {
      if (wanted && !broken && !isOverdue() && !connection.channel.isShutdown()) {
        return false;
      }
      if (isOverdue()) {
        timedOut.add(peer);
      }
      wakeUnanswered();
      call.cancel("ended by the caller", null);
      return true;
    }

    private boolean isOverdue() {
      Message oldest = unanswered.peek();
      return oldest != null
          && System.nanoTime() - oldest.sentAtNanos
              > peerClient.adaptiveTimeout().stretch(Timing.Raft.SMALL_CALL).toNanos();
    }

    @Override
    public void onMessage(byte[] reply) {
      connection.noteReply();
      BitSet accepted = BitSet.valueOf(reply);
      Message answered = unanswered.remove();
      peerClient.adaptiveTimeout().noteArrival(answered.sentAtNanos, timedOut.remove(peer));
      List<Entry> entries = answered.entries;
      for (int i = 0; i < entries.size(); i++) {
        if (accepted.get(i)) {
          entries.get(i).sender.noteAnswer();
        } else {
          entries.get(i).sender.wake();
        }
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      broken = true;
      wakeUnanswered();
    }

    private void wakeUnanswered() {
      unanswered.stream()
          .flatMap(message -> message.entries.stream())
          .forEach(entry -> entry.sender.wake());
    }
  }

  @Override
  public void close() {
    timer.cancel(false);
  }
}
