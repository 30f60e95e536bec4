package depot.cluster.membership;

import depot.cluster.replication.StateMachine;
import java.io.IOException;
import java.util.Optional;

/// What lives in the partitions' groups on this node. [Hosting] says which those are.
public interface Tenant {
  /// What one replica holds, for an operator.
  record Contents(long version, long drops, long bytes) {}

  /// The state machine for a replica that is about to start here.
  StateMachine open(int partition) throws IOException;

  /// The replica has been replaced and has stopped: deletes whatever is left of it.
  void discard(int partition) throws IOException;

  /// Never blocks.
  Optional<Contents> contents(int partition);
}
