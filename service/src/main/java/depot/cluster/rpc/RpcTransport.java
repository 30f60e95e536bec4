package depot.cluster.rpc;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/// Calls between nodes: bytes to a named method, and bytes back. Safe for any number of threads;
/// calls block, so make them on virtual threads, and interrupt one to abandon it.
public interface RpcTransport {
  /// The most bytes in a request, and in a reply.
  int LARGEST_MESSAGE_BYTES = 64 << 20;

  /// The only method that a node of another cluster identity, or of none yet, may call.
  String HELLO = "node.hello";

  /// Calls a method once, without retrying. A call to this very node uses no socket.
  ///
  /// @throws WireException if no reply came in time; the handler may or may not have run
  byte[] call(RpcEndpoint node, String method, byte[] request, Duration timeout)
      throws RpcException;

  /// The base of a node's API, without a final slash. Every node has TLS, or none has.
  default String url(RpcEndpoint node) {
    return "http://" + node.address();
  }

  /// Serves a method, named like `partition.pin`, from now on.
  void handle(String method, Handler handler);

  /// Runs on a virtual thread of its own. Expected outcomes belong in the reply; an exception
  /// reaches the caller as [RpcException.Kind#FAILED], with its message.
  @FunctionalInterface
  interface Handler {
    byte[] answer(byte[] request) throws Exception;

    /// @param abandoned whether the caller has stopped waiting, or has died; never blocks
    default byte[] answer(byte[] request, BooleanSupplier abandoned) throws Exception {
      return answer(request);
    }
  }

  /// A handler of long work, which it stops once its caller has gone.
  @FunctionalInterface
  interface CancellableHandler extends Handler {
    @Override
    byte[] answer(byte[] request, BooleanSupplier abandoned) throws Exception;

    @Override
    default byte[] answer(byte[] request) throws Exception {
      return answer(request, () -> false);
    }
  }
}
