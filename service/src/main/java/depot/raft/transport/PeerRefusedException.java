package depot.raft.transport;

import java.io.IOException;

/// A peer's "not now": the replica is alive, but is catching up or lacks what was asked for.
public final class PeerRefusedException extends IOException {
  public PeerRefusedException(String reason) {
    super(reason);
  }
}
