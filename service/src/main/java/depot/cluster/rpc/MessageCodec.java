package depot.cluster.rpc;

import java.util.Optional;
import java.util.function.Function;

/// The bytes of one type of request or reply.
///
/// @param decoder throws [IllegalArgumentException] if the bytes are not such a message
public record MessageCodec<T>(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
  public static final MessageCodec<RpcMethod.Empty> EMPTY =
      new MessageCodec<>(_ -> new byte[0], _ -> new RpcMethod.Empty());

  /// For a command that goes into a Raft log exactly as it was sent.
  public static final MessageCodec<byte[]> LOG_ENTRY =
      new MessageCodec<>(Function.identity(), Function.identity());

  public static <T> MessageCodec<T> json(Class<T> type) {
    return new MessageCodec<>(JsonCodec::encode, bytes -> JsonCodec.decode(bytes, type));
  }

  public static <H> MessageCodec<HeaderAndPayload<H>> packed(Class<H> header) {
    return new MessageCodec<>(
        HeaderAndPayload::bytes, bytes -> HeaderAndPayload.decode(bytes, header));
  }

  /// The same bytes, for a type that converts to this one and back.
  public <U> MessageCodec<U> as(Function<T, U> from, Function<U, T> to) {
    return new MessageCodec<>(to.andThen(encoder), decoder.andThen(from));
  }

  /// The same, with no bytes for no value. A value must take at least one.
  public MessageCodec<Optional<T>> optional() {
    return new MessageCodec<>(
        value -> value.map(encoder).orElse(new byte[0]),
        bytes -> bytes.length == 0 ? Optional.empty() : Optional.of(decode(bytes)));
  }

  public byte[] encode(T message) {
    return encoder.apply(message);
  }

  public T decode(byte[] bytes) {
    return decoder.apply(bytes);
  }
}
