package depot.cluster.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/// A one-way TCP relay that can be cut, for the calls of one node to another.
final class Link implements AutoCloseable {
  private final ServerSocket entrance = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile boolean cut;

  Link(Supplier<InetSocketAddress> destination) throws IOException {
    Thread.startVirtualThread(() -> {
      while (!entrance.isClosed()) {
        relay(destination);
      }
    });
  }

  String address() {
    return "127.0.0.1:" + entrance.getLocalPort();
  }

  private void relay(Supplier<InetSocketAddress> destination) {
    var far = new Socket();
    Socket near = far;
    try {
      near = entrance.accept();
      sockets.addAll(List.of(near, far));
      if (cut) {
        throw new IOException("cut");
      }
      far.connect(destination.get());
      pump(near, far);
      pump(far, near);
    } catch (IOException e) {
      hangUp(near);
      hangUp(far);
    }
  }

  private void pump(Socket from, Socket to) throws IOException {
    to.setTcpNoDelay(true);
    Thread.startVirtualThread(() -> {
      try {
        from.getInputStream().transferTo(to.getOutputStream());
      } catch (IOException e) {
        hangUp(from);
      }
      hangUp(to);
    });
  }

  private void hangUp(Socket socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void cut(boolean now) {
    cut = now;
    if (now) {
      sockets.forEach(this::hangUp);
    }
  }

  @Override
  public void close() throws IOException {
    entrance.close();
    cut(true);
  }
}
