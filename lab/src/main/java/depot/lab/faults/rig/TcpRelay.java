package depot.lab.faults.rig;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/// Carries all of one machine's connections to one port of another, over links that can fail.
final class TcpRelay implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int PACKET_BYTES = 65_536;
  private static final Duration POLL = Duration.ofMillis(20);

  /// One direction.
  static final class Lane {
    volatile FaultyLink link = FaultyLink.SOUND;
  }

  final Lane outward = new Lane();
  final Lane inward = new Lane();

  private final ServerSocket entrance = new ServerSocket(0, 1_024, LOOPBACK);
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final int targetPort;
  private final Duration latency;

  /// @param latency of each direction, whatever the state of the link
  TcpRelay(int targetPort, Duration latency, long seed) throws IOException {
    this.latency = latency;
    this.targetPort = targetPort;
    Thread.startVirtualThread(() -> acceptAll(new SplittableRandom(seed)));
  }

  int entrancePort() {
    return entrance.getLocalPort();
  }

  boolean sound() {
    return outward.link.equals(FaultyLink.SOUND) && inward.link.equals(FaultyLink.SOUND);
  }

  /// Resets every connection, losing whatever was on its way.
  void breakConnections() {
    sockets.forEach(this::reset);
  }

  @Override
  public void close() throws IOException {
    entrance.close();
    breakConnections();
  }

  private void acceptAll(SplittableRandom random) {
    while (!entrance.isClosed()) {
      try {
        Socket caller = entrance.accept();
        SplittableRandom own = random.split();
        Thread.startVirtualThread(() -> connect(caller, own));
      } catch (IOException closedOrAbandoned) {
        // Either the relay was closed or the caller gave up. The loop's condition checks for the
        // first.
      }
    }
  }

  private void connect(Socket caller, SplittableRandom random) {
    var callee = new Socket();
    sockets.add(caller);
    sockets.add(callee);
    try {
      awaitPassage(outward, link -> link.cut() || link.refusing(), caller);
      callee.connect(new InetSocketAddress(LOOPBACK, targetPort));
      SplittableRandom own = random.split();
      Thread replies = Thread.startVirtualThread(() -> carry(callee, caller, inward, own));
      carry(caller, callee, outward, random);
      replies.join();
      caller.close();
      callee.close();
    } catch (IOException | InterruptedException refused) {
      // The caller learns of it from the reset.
    } finally {
      reset(caller);
      reset(callee);
    }
  }

  private void carry(Socket from, Socket to, Lane lane, SplittableRandom random) {
    var packet = new byte[PACKET_BYTES];
    try (var line = new DelayLine(to, latency)) {
      to.setTcpNoDelay(true);
      for (int length = 0; length >= 0; ) {
        length = readOrEnd(from, packet);
        long transitNanos = lane.link.transitNanos(random);
        if (transitNanos < 0) {
          throw new IOException("too many losses");
        } else if (transitNanos > 0) {
          Thread.sleep(Duration.ofNanos(transitNanos));
        }
        awaitPassage(lane, FaultyLink::cut, to);
        line.send(packet, Math.max(length, 0));
      }
      line.drain();
      to.shutdownOutput();
    } catch (IOException | InterruptedException broken) {
      reset(from);
      reset(to);
    }
  }

  /// News of a broken connection must cross the link like any other.
  private static int readOrEnd(Socket from, byte[] packet) {
    try {
      return from.getInputStream().read(packet);
    } catch (IOException broken) {
      return -1;
    }
  }

  private static void awaitPassage(Lane lane, Predicate<FaultyLink> blocked, Socket socket)
      throws InterruptedException, IOException {
    while (blocked.test(lane.link) && !socket.isClosed()) {
      Thread.sleep(POLL);
    }
    if (socket.isClosed()) {
      throw new IOException("the connection was broken while it waited");
    }
  }

  private void reset(Socket socket) {
    sockets.remove(socket);
    try (socket) {
      socket.setSoLinger(true, 0);
    } catch (IOException alreadyClosed) {
      // It is closed already.
    }
  }
}
