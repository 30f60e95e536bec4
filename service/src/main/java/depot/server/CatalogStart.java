package depot.server;

import depot.cluster.membership.LocalReplicas;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.Timeouts;
import depot.raft.Replica;
import depot.search.Deadline;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/// The time from a restart until this node's replica of the catalog has a leader. Until then it can
/// do nothing for a crowd, and needs its cores.
final class CatalogStart {
  /// After this it may be waiting for an operator, whose calls must get through.
  private static final Duration MAX_DURATION = Duration.ofMinutes(2);

  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  private final Deadline limit = Timeouts.after(MAX_DURATION);
  private volatile boolean awaitsLeader;

  CatalogStart(Path directory) {
    awaitsLeader =
        Files.exists(
            directory.resolve(NodeDirectory.GROUPS).resolve(LocalReplicas.name(GroupId.CATALOG)));
  }

  boolean isUnderWay() {
    return awaitsLeader && !limit.passed();
  }

  /// Returns at once.
  void watch(Supplier<Optional<Replica>> replica) {
    Thread.startVirtualThread(() -> {
      while (isUnderWay() && replica.get().flatMap(it -> it.status().leader()).isEmpty()) {
        LockSupport.parkNanos(POLL_PERIOD.toNanos());
      }
      awaitsLeader = false;
    });
  }
}
