package depot.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import depot.client.tls.Pem;
import depot.client.tls.TlsContexts;
import depot.cluster.tls.CertificateAuthority;
import depot.cluster.tls.HostNames;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FairHandshakesTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CompletableFuture<Void> mayEnd = new CompletableFuture<>();
  private final Set<Thread> working = ConcurrentHashMap.newKeySet();

  @Test
  void aFloodFromOneAddressDelaysAnotherByOneStep() {
    var order = new CopyOnWriteArrayList<String>();
    try (var handshakes = new FairHandshakes(1, _ -> false)) {
      handshakes.add("stranger", mayEnd::join);
      for (int step = 0; step < 200; step++) {
        String name = "stranger " + step;
        handshakes.add("stranger", () -> order.add(name));
      }
      Runnable ofClosedConnection = () -> order.add("closed");
      handshakes.add("peer", ofClosedConnection);
      handshakes.add("peer", () -> order.add("peer"));
      handshakes.remove("peer", ofClosedConnection);
      mayEnd.complete(null);

      await().atMost(TIMEOUT).until(() -> order.contains("stranger 199"));
      assertThat(order).hasSize(201).doesNotContain("closed");
      assertThat(order.indexOf("peer")).isLessThan(2);
    }
  }

  @Test
  void aCrowdDelaysAHubByOneStep() {
    var order = new CopyOnWriteArrayList<String>();
    try (var handshakes = new FairHandshakes(1, "hub"::equals)) {
      handshakes.add("first", mayEnd::join);
      for (int node = 0; node < 200; node++) {
        handshakes.add("node " + node, () -> order.add("node"));
      }
      handshakes.add("hub", () -> order.add("hub"));
      mayEnd.complete(null);

      await().atMost(TIMEOUT).until(() -> order.size() == 201);
      assertThat(order.indexOf("hub")).isLessThan(2);
    }
  }

  @Test
  void aConnectionThatWouldWaitTooLongIsClosedAtOnceUnlessItIsAHubs() throws IOException {
    var hub = new AtomicBoolean();
    try (var handshakes = new FairHandshakes(1, _ -> false);
        var listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0))) {
      var admission =
          new HandshakeAdmission(
              handshakes, () -> 0, _ -> hub.get(), () -> false, System::nanoTime);
      handshakes.add("first", mayEnd::join);
      for (int step = 0; step < 1_000; step++) {
        handshakes.add("one stranger", () -> {});
      }
      assertThat(admits(admission, listener)).as("beside a flood from one address").isTrue();

      for (int node = 0; node < 1_000; node++) {
        handshakes.add("node " + node, () -> {});
      }
      assertThat(admits(admission, listener)).isFalse();
      hub.set(true);
      assertThat(admits(admission, listener)).isTrue();

      hub.set(false);
      mayEnd.complete(null);
      await().atMost(TIMEOUT).until(() -> admits(admission, listener));
    }
  }

  @Test
  void aCatalogThatIsStartingAdmitsHubsAndAFewOthers() throws IOException {
    var starting = new AtomicBoolean(true);
    var nanos = new AtomicLong();
    try (var handshakes = new FairHandshakes(1, _ -> false);
        var channel = SocketChannel.open()) {
      var admission =
          new HandshakeAdmission(handshakes, () -> 0, "hub"::equals, starting::get, nanos::get);
      Predicate<String> admits =
          address -> {
            boolean admitted = admission.admit(channel, address);
            admission.onAccepted(channel);
            return admitted;
          };

      assertThat(IntStream.range(0, 1_000).mapToObj(i -> "node " + i).filter(admits))
          .hasSize(HandshakeAdmission.ALWAYS_ADMITTED_ADDRESSES);
      assertThat(admits).accepts("hub", "node 0").rejects("operator");
      nanos.addAndGet(Duration.ofSeconds(2).toNanos());
      assertThat(admits.test("operator")).isTrue();
      assertThat(admits.test("another")).isFalse();
      starting.set(false);
      assertThat(admits.test("another")).isTrue();
    }
  }

  private static boolean admits(HandshakeAdmission admission, ServerSocketChannel listener)
      throws IOException {
    try (var _ = SocketChannel.open(listener.getLocalAddress());
        SocketChannel accepted = listener.accept()) {
      admission.onAccepting(accepted);
      admission.onAccepted(accepted);
      return accepted.isOpen();
    }
  }

  /// The first handshakes stop in their costly part, until all the connections have sent a hello.
  @Test
  void strangersHandshakesTakeOneThreadForEachCoreAndNoneOfThoseForRequests(@TempDir Path directory)
      throws Exception {
    var files =
        CertificateAuthority.in(directory, InstantSource.system()).issue(HostNames.parse(HOST), 30);
    SSLContext stranger = TlsContexts.trusting(files.authorities());
    int allowed = Runtime.getRuntime().availableProcessors();
    var attempts = new ArrayList<FutureTask<Void>>();
    var keys = new NoKeys();
    try (var server =
        new HttpServer(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
            new Credentials(Optional.empty(), Map.of()),
            Optional.of(TlsContexts.trusting(Pem.read(files.authorities()), keys)),
            new Router(),
            new PrometheusRegistry())) {
      try {
        while (attempts.size() < 2 * allowed + 20) {
          var socket = (SSLSocket) stranger.getSocketFactory().createSocket(HOST, server.port());
          attempts.add(new FutureTask<>(() -> shakeHands(socket), null));
          Thread.startVirtualThread(attempts.getLast());
        }
        await().atMost(TIMEOUT).until(() -> !working.isEmpty());
        try (var plain = new Socket(InetAddress.ofLiteral(HOST), server.port())) {
          plain.setSoTimeout((int) TIMEOUT.toMillis());
          plain.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
          assertThat(new String(plain.getInputStream().readAllBytes(), ISO_8859_1))
              .contains("speaks TLS");
        }
        assertThat(working).hasSizeLessThanOrEqualTo(allowed).noneMatch(Thread::isVirtual);
      } finally {
        mayEnd.complete(null);
      }
      for (FutureTask<Void> attempt : attempts) {
        attempt.get();
      }
    }
  }

  private static void shakeHands(SSLSocket socket) {
    assertThatIOException()
        .isThrownBy(() -> {
          try (socket) {
            socket.startHandshake();
          }
        });
  }

  /// A handshake asks it for a key in its costly part.
  private final class NoKeys extends X509ExtendedKeyManager {
    @Override
    public @Nullable String chooseEngineServerAlias(
        String type, Principal[] issuers, SSLEngine engine) {
      working.add(Thread.currentThread());
      mayEnd.join();
      return null;
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public @Nullable String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return new X509Certificate[0];
    }

    @Override
    public @Nullable PrivateKey getPrivateKey(String alias) {
      return null;
    }
  }
}
