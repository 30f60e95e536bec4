package depot.runtime;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/// Strangers who begin large TLS handshakes, and never finish them.
public final class LargeHellos {
  private static final int EXCESS = 8;

  /// The headers of a record of 8 KiB, and of a ClientHello of 30 KiB that begins in it.
  private static final byte[] HEADERS = HexFormat.of().parseHex("160303200001007800");

  private static final int RECORD_BYTES = 5 + (8 << 10);

  private LargeHellos() {}

  /// A port may close them all for being slow, so a starved machine may need several tries.
  public static void assertBoundedAt(int port) {
    await().atMost(Duration.ofMinutes(1)).pollInSameThread().until(() -> closedAt(port) == EXCESS);
  }

  private static long closedAt(int port) throws IOException {
    var strangers = new ArrayList<SocketChannel>();
    try {
      while (strangers.size() < LargeHandshakes.MAX_AT_ONCE + EXCESS) {
        var socket =
            SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        strangers.add(socket);
        socket.write(ByteBuffer.allocate(RECORD_BYTES).put(HEADERS).clear());
        socket.configureBlocking(false);
      }
      for (int polls = 0; polls < 100 && closed(strangers) < EXCESS; polls++) {
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
      return closed(strangers);
    } finally {
      for (SocketChannel socket : strangers) {
        socket.close();
      }
    }
  }

  private static long closed(List<SocketChannel> sockets) {
    return sockets.stream().filter(LargeHellos::isClosed).count();
  }

  private static boolean isClosed(SocketChannel socket) {
    try {
      return socket.read(ByteBuffer.allocate(1 << 10)) < 0;
    } catch (IOException _) {
      return true;
    }
  }
}
