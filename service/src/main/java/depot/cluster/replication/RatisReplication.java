package depot.cluster.replication;

import depot.store.Disk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.util.ProtoUtils;

/// Assembles a node's replication, and routes each call from a peer to its replica.
final class RatisReplication implements Replication {
  private static final int MAX_LOANS = 3;
  private static final Duration LOAN_PATIENCE = Duration.ofSeconds(5);

  private final Path root;
  private final UUID cluster;
  private final Network network = Network.create();
  private final Engine engine;
  private final Listener listener = new Listener();
  private final Semaphore loans = new Semaphore(MAX_LOANS, true);
  private final Map<String, HostedReplica> byName = new ConcurrentHashMap<>();
  private final Map<RaftGroupId, HostedReplica> byId = new ConcurrentHashMap<>();

  private final Scrubber scrubber;

  private RatisReplication(Settings settings) throws IOException {
    root = settings.directory();
    cluster = settings.cluster();
    Disk.createDirectories(root);
    Home.emptyTrash(root);
    engine = new Engine(settings, new Dialer(settings, network), network);
    scrubber = new Scrubber(byName.values());
  }

  static Replication start(Settings settings) throws IOException {
    var replication = new RatisReplication(settings);
    try {
      replication.route();
      replication.listener.start(
          settings, replication.network, replication.engine.dialer::announce);
      return replication;
    } catch (IOException e) {
      replication.close();
      throw e;
    }
  }

  private void route() {
    listener.onEach(Call.APPEND, call -> serving(call.getServerRequest()).intake().append(call));
    listener.onEachInPlace(Call.PULSE, this::feel);
    listener.on(Call.VOTE, call -> serving(call.getServerRequest()).vote(call));
    listener.on(Call.TAKE_OVER, call -> serving(call.getServerRequest()).takeOver(call));
    listener.on(Call.STANDINGS, this::standings);
    listener.on(Call.INVITE, call -> hosted(call.group()).invite(call.leader()));
    listener.on(
        Call.OVERTAKEN,
        call -> {
          hosted(call.group()).overtake();
          return true;
        });
    listener.on(Call.MANIFEST, group -> hosted(group).facade().manifest());
    listener.on(
        Call.BACKLOG, call -> hosted(call.group()).facade().donor().backlogAfter(call.position()));
    lend(Call.ENTRIES, call -> hosted(call.group()).facade().entriesAfter(call.position()));
    lend(Call.FILE, call -> BytesValue.of(hosted(call.group()).facade().piece(call)));
  }

  /// One bit for each beat: whether the replica here follows that leader, and lacks nothing.
  private byte[] feel(byte[] pulse) {
    List<Beat> beats = Beat.decode(pulse);
    var accepted = new BitSet();
    for (int i = 0; i < beats.size(); i++) {
      Beat beat = beats.get(i);
      accepted.set(
          i,
          Optional.ofNullable(byId.get(beat.group()))
              .flatMap(replica -> replica.facade().running())
              .filter(replica -> replica.intake().accept(beat))
              .isPresent());
    }
    return accepted.toByteArray();
  }

  /// Bounds the memory that peers' copies take up here.
  private <Q, R> void lend(Call<Q, R> call, Listener.Handler<Q, R> handler) {
    listener.on(
        call,
        request -> {
          try {
            if (!loans.tryAcquire(LOAN_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
              throw new IOException("busy with other copies");
            }
          } catch (InterruptedException e) {
            throw new InterruptedIOException();
          }
          try {
            return handler.answer(request);
          } finally {
            loans.release();
          }
        });
  }

  private RunningReplica serving(RaftRpcRequestProto header) throws IOException {
    RaftGroupId id = ProtoUtils.toRaftGroupId(header.getRaftGroupId());
    return find(byId, id).facade().serving();
  }

  private HostedReplica hosted(String group) throws IOException {
    return find(byName, group);
  }

  private static <K> HostedReplica find(Map<K, HostedReplica> replicas, K group)
      throws IOException {
    return Optional.ofNullable(replicas.get(group))
        .orElseThrow(() -> new IOException(group + " is not hosted here"));
  }

  private Call.Standings standings(Call.Groups groups) {
    var answers = new TreeMap<String, Standing>();
    for (String group : groups.names()) {
      HostedReplica replica = byName.get(group);
      (replica == null ? Home.of(root, cluster, group).retirement() : replica.facade().standing())
          .ifPresent(standing -> answers.put(group, standing));
    }
    return new Call.Standings(answers);
  }

  @Override
  public Replica host(String group, List<Peer> members, StateMachine machine) {
    Home home = Home.of(root, cluster, group);
    var replica = new HostedReplica(engine, home, members, machine);
    if (byName.putIfAbsent(group, replica) != null) {
      throw new IllegalStateException(group + " is already hosted");
    }
    byId.put(home.id(), replica);
    engine.hostedGroups.incrementAndGet();
    replica.start();
    return replica;
  }

  @Override
  public List<String> stored() throws IOException {
    return Home.stored(root, cluster);
  }

  @Override
  public void discard(String group, List<Peer> successors) throws IOException {
    Home home = Home.of(root, cluster, group);
    HostedReplica replica = byId.remove(home.id());
    try {
      if (replica != null) {
        engine.hostedGroups.decrementAndGet();
        replica.close();
        replica.awaitClosed();
      }
      home.retire(successors);
    } finally {
      byName.remove(group, replica);
    }
  }

  @Override
  public void locate(Peer peer) {
    engine.dialer.locate(peer);
  }

  @Override
  public void declareLost(String peerId, long asOfNanos) {
    engine.losses.declare(peerId, asOfNanos);
  }

  @Override
  public void withdrawLoss(String peerId) {
    engine.losses.withdraw(peerId);
  }

  @Override
  public void close() {
    scrubber.close();
    listener.close();
    byName.values().forEach(HostedReplica::close);
    byName.values().forEach(HostedReplica::awaitClosed);
    engine.close();
    network.close();
  }
}
