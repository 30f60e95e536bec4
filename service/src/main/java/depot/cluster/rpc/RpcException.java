package depot.cluster.rpc;

import java.io.IOException;

/// A call that brought no reply.
public sealed class RpcException extends IOException {
  /// Why there was no reply.
  public enum Kind {
    /// Nothing listens there, or not the node and method that were meant, or the request arrived
    /// damaged. The handler did not run.
    UNREACHABLE,
    /// The node is too busy to accept the request. The handler did not run.
    OVERLOADED,
    /// Time ran out, the connection broke or the caller was interrupted. The handler may have run.
    NO_REPLY,
    /// The handler threw, a message was malformed, or the node refused the caller's credentials.
    FAILED
  }

  /// Without TLS, the node refused a proof of the secret and set no challenge.
  public static final class NoProofs extends RpcException {
    static final String REASON =
        "it answers 401 and wants the secret itself, as versions of depot before 0.1.0 do. See docs/operate/upgrades.md";

    NoProofs(String call) {
      super(Kind.FAILED, call + ": " + REASON);
    }
  }

  private final Kind kind;

  public RpcException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
