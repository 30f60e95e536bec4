package depot.raft.transport;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.thirdparty.com.google.common.io.ByteStreams;
import org.apache.ratis.thirdparty.io.grpc.Drainable;
import org.apache.ratis.thirdparty.io.grpc.KnownLength;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/// Recovery rule 2, between nodes: every message ends in a CRC-32C. TCP's checksum is weak, and a
/// follower would store a damaged entry under a good checksum of its own.
record CheckedMarshaller<T>(Function<T, Body> encoder, Parser<T> parser)
    implements MethodDescriptor.Marshaller<T> {
  interface Writer {
    void writeTo(OutputStream out) throws IOException;
  }

  interface Parser<T> {
    /// Reads the stream to its end.
    T parse(InputStream stream) throws IOException;
  }

  record Body(int bytes, Writer writer) {
    static Body of(byte[] content) {
      return new Body(content.length, out -> out.write(content));
    }
  }

  /// gRPC has it drain straight into the network's buffers, and never reads it.
  @SuppressWarnings("InputStreamSlowMultibyteRead")
  private static final class Outgoing extends InputStream implements Drainable, KnownLength {
    private final Body body;

    Outgoing(Body body) {
      this.body = body;
    }

    @Override
    public int available() {
      return body.bytes + Integer.BYTES;
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      var checksum = new CRC32C();
      body.writer.writeTo(new CheckedOutputStream(target, checksum));
      target.write(encode(checksum));
      return available();
    }

    @Override
    public int read() throws IOException {
      throw new IOException("a message can only be drained");
    }
  }

  @Override
  public InputStream stream(T value) {
    return new Outgoing(encoder.apply(value));
  }

  /// The stream is an uncompressed message, whose whole length is available.
  @Override
  public T parse(InputStream stream) {
    try {
      var checksum = new CRC32C();
      int bodyBytes = Math.max(0, stream.available() - Integer.BYTES);
      T value =
          parser.parse(ByteStreams.limit(new CheckedInputStream(stream, checksum), bodyBytes));
      if (!Arrays.equals(stream.readNBytes(Integer.BYTES + 1), encode(checksum))) {
        throw new IOException("a message fails its checksum");
      }
      return value;
    } catch (IOException e) {
      throw Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asRuntimeException();
    }
  }

  private static byte[] encode(CRC32C checksum) {
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
  }
}
