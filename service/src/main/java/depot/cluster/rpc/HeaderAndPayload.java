package depot.cluster.rpc;

import java.nio.ByteBuffer;

/// A message that is a small record followed by bulk data, such as a net or a page of drops. The
/// data does not pass through JSON: it is copied once into the message, and read in place.
///
/// ```
/// length of the header i32 | the header, as JSON | the payload, to the end
/// ```
public final class HeaderAndPayload<H> {
  private final H header;
  private final byte[] bytes;
  private final int payloadOffset;

  private HeaderAndPayload(H header, byte[] bytes, int payloadOffset) {
    this.header = header;
    this.bytes = bytes;
    this.payloadOffset = payloadOffset;
  }

  public static <H> HeaderAndPayload<H> of(H header, byte[] payload) {
    return of(header, ByteBuffer.wrap(payload));
  }

  public static <H> HeaderAndPayload<H> of(H header, ByteBuffer payload) {
    byte[] json = JsonCodec.toJson(header);
    int payloadOffset = Integer.BYTES + json.length;
    var bytes = new byte[payloadOffset + payload.remaining()];
    ByteBuffer.wrap(bytes).putInt(json.length).put(json).put(payload.duplicate());
    return new HeaderAndPayload<>(header, bytes, payloadOffset);
  }

  static <H> HeaderAndPayload<H> decode(byte[] bytes, Class<H> type) {
    int length = bytes.length < Integer.BYTES ? -1 : ByteBuffer.wrap(bytes).getInt();
    if (length < 0 || length > bytes.length - Integer.BYTES) {
      throw new IllegalArgumentException(
          "a message of %s bytes with a header of %s".formatted(bytes.length, length));
    }
    H header = JsonCodec.fromJson(bytes, Integer.BYTES, length, type);
    return new HeaderAndPayload<>(header, bytes, Integer.BYTES + length);
  }

  public H header() {
    return header;
  }

  /// A view, not a copy.
  public ByteBuffer payload() {
    return ByteBuffer.wrap(bytes).slice(payloadOffset, bytes.length - payloadOffset);
  }

  public byte[] copyOfPayload() {
    var copy = new byte[bytes.length - payloadOffset];
    payload().get(copy);
    return copy;
  }

  /// The length of the whole message.
  public int sizeBytes() {
    return bytes.length;
  }

  byte[] bytes() {
    return bytes;
  }
}
