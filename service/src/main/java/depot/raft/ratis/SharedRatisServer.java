package depot.raft.ratis;

import static java.util.Objects.requireNonNull;

import depot.raft.ProcessStart;
import depot.raft.RaftMember;
import depot.raft.RecordedMembers;
import depot.raft.Replication;
import depot.raft.recovery.DeclaredLosses;
import depot.raft.recovery.PeerStateCollector;
import depot.raft.recovery.TransferLimit;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.transport.NettyResources;
import depot.raft.transport.ReplicationClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The node's one Ratis server, and what all its replicas share.
public final class SharedRatisServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedRatisServer.class);

  /// Waited for one second at a time, so that a pause of the process doesn't use up the timeout.
  private static final int STOP_TIMEOUT_SECONDS = 60;

  public final RaftMember self;
  final ClientId client = ClientId.randomId();
  public final ReplicationClient peerClient;
  public final PeerStateCollector peerStateCollector;
  public final DeclaredLosses losses = new DeclaredLosses();
  public final TwoMachineRule twoMachines;
  public final TransferLimit transfers = new TransferLimit();
  final AtomicLong commandBytesLeft = new AtomicLong(Runtime.getRuntime().maxMemory() / 8);
  public final AtomicInteger hostedGroups = new AtomicInteger();
  public volatile Predicate<String> switchIsDue = _ -> false;
  public volatile Function<String, RecordedMembers> recordedMembers = _ -> RecordedMembers.NONE;
  public volatile Supplier<Runnable> yieldPoints = () -> () -> {};

  /// By group: the start under which a replica of it last ran here, even one that was discarded.
  public final Map<String, ProcessStart> ranAs = new ConcurrentHashMap<>();

  public volatile Predicate<String> nearPeers = _ -> false;
  public volatile BiPredicate<String, String> ignoredPeers = (_, _) -> false;

  private final Map<RaftGroupId, RatisStateMachineAdapter> adapters = new ConcurrentHashMap<>();
  private final HeartbeatBatcher heartbeatBatcher;
  final TakeoverTimer takeoverTimer;
  private final RaftServer server;

  public SharedRatisServer(
      Replication.Settings settings, ReplicationClient peerClient, NettyResources network)
      throws IOException {
    this.self = settings.self();
    this.peerClient = peerClient;
    this.twoMachines = new TwoMachineRule(settings.machine());
    this.heartbeatBatcher = new HeartbeatBatcher(peerClient, network);
    this.takeoverTimer = new TakeoverTimer(network.loop().next(), peerClient.adaptiveTimeout());
    this.peerStateCollector = new PeerStateCollector(peerClient, self.id());
    Function<RaftGroupId, RatisStateMachineAdapter> adapterOf =
        id -> requireNonNull(adapters.get(id));
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(self.id()))
            .setProperties(RatisSettings.create(settings.directory()))
            .setParameters(
                new RatisTransport(peerClient, heartbeatBatcher, twoMachines, settings, adapterOf)
                    .asParameters())
            .setStateMachineRegistry(adapterOf::apply)
            .build();
    server.start();
    RatisInternals.stopPauseMonitor(server);
  }

  /// One at a time, since each group is pointed at its directory through the shared properties.
  synchronized RaftServer.Division start(RatisStateMachineAdapter adapter) throws IOException {
    RaftGroupId id = adapter.replicaDir().id();
    RatisSettings.configureForGroup(
        server.getProperties(), adapter.replicaDir(), hostedGroups.get());
    adapters.put(id, adapter);
    var request =
        GroupManagementRequest.newAdd(
            client, server.getId(), CallId.getAndIncrement(), RaftGroup.valueOf(id), false);
    try {
      server.groupManagementAsync(request).join();
      return server.getDivision(id);
    } catch (CompletionException e) {
      adapters.remove(id);
      adapter.division().ifPresent(RaftServer.Division::close);
      throw new IOException(
          "Ratis can't start %s: %s".formatted(adapter.replicaDir().group(), e.getCause()),
          e.getCause());
    }
  }

  /// Keeps the files. Ratis can deadlock as it closes a log; such threads are left behind, idle.
  void stop(ReplicaDirectory replicaDir) {
    var request =
        GroupManagementRequest.newRemove(
            client, server.getId(), CallId.getAndIncrement(), replicaDir.id(), false, false);
    Thread closing = Thread.startVirtualThread(() -> server.groupManagementAsync(request).join());
    for (int waited = 0; waited < STOP_TIMEOUT_SECONDS && closing.isAlive(); waited++) {
      Uninterruptibles.joinUninterruptibly(closing, Duration.ofSeconds(1));
    }
    if (closing.isAlive()) {
      LOG.error("{}: Ratis has not stopped in {} s", replicaDir.group(), STOP_TIMEOUT_SECONDS);
    }
    adapters.remove(replicaDir.id());
  }

  @Override
  public void close() {
    heartbeatBatcher.close();
    takeoverTimer.close();
    peerClient.close();
    try {
      server.close();
    } catch (IOException e) {
      LOG.warn("Ratis did not close cleanly", e);
    }
  }
}
