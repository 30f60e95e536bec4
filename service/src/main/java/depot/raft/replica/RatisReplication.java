package depot.raft.replica;

import depot.raft.RaftMember;
import depot.raft.Replica;
import depot.raft.Replication;
import depot.raft.StateMachine;
import depot.raft.ratis.GroupHeartbeat;
import depot.raft.ratis.RunningReplica;
import depot.raft.ratis.SharedRatisServer;
import depot.raft.storage.PeerState;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.transport.NettyResources;
import depot.raft.transport.PeerClient;
import depot.raft.transport.PeerMethod;
import depot.raft.transport.PeerServer;
import depot.store.DurableFiles;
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
public final class RatisReplication implements Replication {
  private static final int MAX_LOANS = 3;
  private static final Duration LOAN_TIMEOUT = Duration.ofSeconds(5);

  private final Path root;
  private final UUID cluster;
  private final NettyResources network = NettyResources.create();
  private final SharedRatisServer engine;
  private final PeerServer listener = new PeerServer();
  private final Semaphore loans = new Semaphore(MAX_LOANS, true);
  private final Map<String, ReplicaLifecycle> byName = new ConcurrentHashMap<>();
  private final Map<RaftGroupId, ReplicaLifecycle> byId = new ConcurrentHashMap<>();

  private final Scrubber scrubber;

  private RatisReplication(Settings settings) throws IOException {
    root = settings.directory();
    cluster = settings.cluster();
    DurableFiles.createDirectories(root);
    ReplicaDirectory.emptyTrash(root);
    engine = new SharedRatisServer(settings, new PeerClient(settings, network), network);
    scrubber = new Scrubber(byName.values());
  }

  public static Replication start(Settings settings) throws IOException {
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
    listener.onEach(
        PeerMethod.APPEND, call -> serving(call.getServerRequest()).intake().append(call));
    listener.onEachInPlace(PeerMethod.PULSE, this::feel);
    listener.on(PeerMethod.VOTE, call -> serving(call.getServerRequest()).vote(call));
    listener.on(PeerMethod.TAKE_OVER, call -> serving(call.getServerRequest()).takeOver(call));
    listener.on(PeerMethod.STANDINGS, this::standings);
    listener.on(PeerMethod.INVITE, call -> hosted(call.group()).invite(call.leader()));
    listener.on(
        PeerMethod.OVERTAKEN,
        call -> {
          hosted(call.group()).overtake();
          return true;
        });
    listener.on(PeerMethod.MANIFEST, group -> hosted(group).facade().manifest());
    listener.on(
        PeerMethod.BACKLOG,
        call -> hosted(call.group()).facade().donor().backlogAfter(call.position()));
    lend(PeerMethod.ENTRIES, call -> hosted(call.group()).facade().entriesAfter(call.position()));
    lend(PeerMethod.FILE, call -> BytesValue.of(hosted(call.group()).facade().piece(call)));
  }

  /// One bit for each beat: whether the replica here follows that leader, and lacks nothing.
  private byte[] feel(byte[] pulse) {
    List<GroupHeartbeat> beats = GroupHeartbeat.decode(pulse);
    var accepted = new BitSet();
    for (int i = 0; i < beats.size(); i++) {
      GroupHeartbeat beat = beats.get(i);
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
  private <Q, R> void lend(PeerMethod<Q, R> call, PeerServer.Handler<Q, R> handler) {
    listener.on(
        call,
        request -> {
          try {
            if (!loans.tryAcquire(LOAN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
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

  private ReplicaLifecycle hosted(String group) throws IOException {
    return find(byName, group);
  }

  private static <K> ReplicaLifecycle find(Map<K, ReplicaLifecycle> replicas, K group)
      throws IOException {
    return Optional.ofNullable(replicas.get(group))
        .orElseThrow(() -> new IOException(group + " is not hosted here"));
  }

  private PeerMethod.Standings standings(PeerMethod.Groups groups) {
    var answers = new TreeMap<String, PeerState>();
    for (String group : groups.names()) {
      ReplicaLifecycle replica = byName.get(group);
      (replica == null
              ? ReplicaDirectory.of(root, cluster, group).retirement()
              : replica.facade().standing())
          .ifPresent(standing -> answers.put(group, standing));
    }
    return new PeerMethod.Standings(answers);
  }

  @Override
  public Replica host(String group, List<RaftMember> members, StateMachine machine) {
    ReplicaDirectory home = ReplicaDirectory.of(root, cluster, group);
    var replica = new ReplicaLifecycle(engine, home, members, machine);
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
    return ReplicaDirectory.stored(root, cluster);
  }

  @Override
  public void discard(String group, List<RaftMember> successors) throws IOException {
    ReplicaDirectory home = ReplicaDirectory.of(root, cluster, group);
    ReplicaLifecycle replica = byId.remove(home.id());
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
  public void locate(RaftMember peer) {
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
    byName.values().forEach(ReplicaLifecycle::close);
    byName.values().forEach(ReplicaLifecycle::awaitClosed);
    engine.close();
    network.close();
  }
}
