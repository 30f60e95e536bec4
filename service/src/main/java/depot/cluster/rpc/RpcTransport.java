package depot.cluster.rpc;

import depot.search.Deadline;
import java.time.Duration;
import java.util.Optional;

/// Calls to a node at a known address. Safe for any number of threads. Calls block, so make them on
/// virtual threads, and interrupt one to cancel it. To call a member by name, use [Peers].
///
/// An implementation only moves bytes, by [#send] and [#handle]; all other code uses the typed
/// [#call] and [#serve].
public interface RpcTransport {
  /// The limit on a request, and on a reply.
  int MAX_MESSAGE_BYTES = 64 << 20;

  /// The only method that a node of another cluster identity, or of none yet, may call.
  String HELLO = "node.hello";

  /// Answers calls, each on a virtual thread of its own. Expected outcomes belong in the reply; an
  /// exception reaches the caller as [RpcException.Kind#FAILED], with its message.
  @FunctionalInterface
  interface Handler<Q, R> {
    /// @param deadline ends shortly before the caller stops waiting ([Timeouts#forCallee]), or when
    ///   the caller cancels or dies. Any wait or further call must stay within it
    R answer(Q request, Deadline deadline) throws Exception;
  }

  /// Calls a method once, without retrying. A call to this very node uses no socket.
  ///
  /// @throws RpcException if no valid reply came in time; its kind says whether the handler may
  ///   have run
  default <Q, R> R call(RpcEndpoint node, RpcMethod<Q, R> method, Q request, Duration timeout)
      throws RpcException {
    byte[] reply = send(node, method.name(), method.request().encode(request), timeout);
    try {
      return method.reply().decode(reply);
    } catch (IllegalArgumentException e) {
      throw new RpcException(
          RpcException.Kind.FAILED,
          "%s on %s: a malformed reply: %s".formatted(method.name(), node.node(), e.getMessage()));
    }
  }

  /// The same as [#call]; empty if it fails.
  default <Q, R> Optional<R> tryCall(
      RpcEndpoint node, RpcMethod<Q, R> method, Q request, Duration timeout) {
    try {
      return Optional.of(call(node, method, request, timeout));
    } catch (RpcException _) {
      return Optional.empty();
    }
  }

  /// Serves a method from now on.
  default <Q, R> void serve(RpcMethod<Q, R> method, Handler<Q, R> handler) {
    handle(
        method.name(),
        (request, deadline) ->
            method.reply().encode(handler.answer(method.request().decode(request), deadline)));
  }

  byte[] send(RpcEndpoint node, String method, byte[] request, Duration timeout)
      throws RpcException;

  void handle(String method, Handler<byte[], byte[]> handler);

  /// Whether a process holds a node's port. Its kernel answers, however starved or paused it is.
  default boolean listens(RpcEndpoint node, Duration timeout) {
    return false;
  }

  /// As this node last knew it.
  default Crowd crowd() {
    return Crowd.NONE;
  }

  /// The base of a node's API, without a final slash. Every node has TLS, or none has.
  default String url(RpcEndpoint node) {
    return "http://" + node.address();
  }
}
