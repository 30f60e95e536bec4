package depot.cluster.replication;

import java.io.IOException;

/// A peer's "not now": the replica is alive, but is catching up or lacks what was asked for.
final class PeerRefusedException extends IOException {
  PeerRefusedException(String reason) {
    super(reason);
  }
}
