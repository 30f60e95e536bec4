package depot.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// A one-way TCP relay that can be cut, for the calls of one node to another.
public final class TcpRelay implements AutoCloseable {
  private final ServerSocket serverSocket;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable String> toDamage = new AtomicReference<>();
  private volatile boolean cut;

  /// Each way.
  volatile Duration latency = Duration.ZERO;

  public TcpRelay(Supplier<InetSocketAddress> destination) throws IOException {
    this(0, destination);
  }

  public TcpRelay(int port, Supplier<InetSocketAddress> destination) throws IOException {
    serverSocket = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(() -> {
      while (!serverSocket.isClosed()) {
        relay(destination);
      }
    });
  }

  public int port() {
    return serverSocket.getLocalPort();
  }

  String address() {
    return "127.0.0.1:" + port();
  }

  private void relay(Supplier<InetSocketAddress> destination) {
    var far = new Socket();
    Socket near = far;
    try {
      near = serverSocket.accept();
      sockets.addAll(List.of(near, far));
      if (cut) {
        throw new IOException("cut");
      }
      far.connect(destination.get());
      pump(near, far);
      pump(far, near);
    } catch (IOException e) {
      closeSocket(near);
      closeSocket(far);
    }
  }

  private void pump(Socket from, Socket to) throws IOException {
    to.setTcpNoDelay(true);
    Thread.startVirtualThread(() -> {
      try (var late = Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())) {
        var buffer = new byte[16 << 10];
        for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
          damage(buffer, length);
          if (latency.isZero()) {
            to.getOutputStream().write(buffer, 0, length);
          } else {
            var bytes = new ByteArrayInputStream(Arrays.copyOf(buffer, length));
            var _ =
                late.schedule(
                    () -> bytes.transferTo(to.getOutputStream()),
                    latency.toNanos(),
                    TimeUnit.NANOSECONDS);
          }
        }
      } catch (IOException e) {
        closeSocket(from);
      }
      closeSocket(to);
    });
  }

  /// Flips a bit in this text, the next time that it passes.
  public void damageNext(String text) {
    toDamage.set(text);
  }

  private void damage(byte[] buffer, int length) {
    String text = toDamage.get();
    int at = text == null ? -1 : new String(buffer, 0, length, ISO_8859_1).indexOf(text);
    if (at >= 0) {
      toDamage.set(null);
      buffer[at] ^= 4;
    }
  }

  private void closeSocket(Socket socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void cut(boolean now) {
    cut = now;
    if (now) {
      sockets.forEach(this::closeSocket);
    }
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
    cut(true);
  }
}
