package depot.cluster.rpc;

/// A call between nodes: its name, such as `partition.page`, and the formats of its request and its
/// reply. The caller and the callee share one constant, so they cannot disagree on the types.
public record RpcMethod<Q, R>(String name, MessageCodec<Q> request, MessageCodec<R> reply) {
  /// A method whose request and reply are both JSON.
  public static <Q, R> RpcMethod<Q, R> of(String name, Class<Q> request, Class<R> reply) {
    return new RpcMethod<>(name, MessageCodec.json(request), MessageCodec.json(reply));
  }

  /// A method that has no argument, and whose reply is JSON.
  public static <R> RpcMethod<Empty, R> of(String name, Class<R> reply) {
    return new RpcMethod<>(name, MessageCodec.EMPTY, MessageCodec.json(reply));
  }

  /// A request or a reply with no content.
  public record Empty() {}
}
