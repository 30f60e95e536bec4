package depot.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import depot.KnownBug;
import depot.client.tls.TlsContexts;
import depot.cluster.tls.CertificateAuthority;
import depot.cluster.tls.HostNames;
import depot.cluster.tls.NodeTls;
import depot.cluster.tls.TlsFiles;
import depot.server.api.MapRoutes;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What one connection with no token can cost. A stranger may have thousands.
class HeldByStrangersTest {
  private static final String HOST = "127.0.0.1";
  private static final String PROBE = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n";
  private static final String END = "Connection: close\r\n\r\n";
  private static final String FIELD = "A:b\r\n";
  private static final String ANSWERED = "HTTP/1.1 200";
  private static final String SECRET = "the-secret-of-the-cluster";
  private static final String WITH_TOKEN = PROBE + "Authorization: Bearer " + SECRET + "\r\n";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int WAVE = 300;

  private final List<Socket> strangers = new ArrayList<>();
  private final AtomicBoolean holding = new AtomicBoolean();
  private final AtomicInteger passed = new AtomicInteger();
  private final AtomicInteger atWork = new AtomicInteger();
  private final CompletableFuture<Integer> mayEnd = new CompletableFuture<>();
  private Router router =
      new Router()
          .get("/healthz", _ -> HttpReply.json(200, List.of()))
          .get("/readyz", call -> HttpReply.json(200, call.body(10).length));

  @Test
  void eachRequestMayHaveAHundredHeaders() throws IOException {
    String full = PROBE + FIELD.repeat(98);
    try (var server = serve(Optional.empty())) {
      assertThat(ask(server, full + "\r\n" + full + END).split(ANSWERED, -1)).hasSize(3);
      assertThat(ask(server, full + FIELD + END))
          .startsWith("HTTP/1.1 431")
          .contains("more than 100 headers");
    }
  }

  @Test
  void trailersCountAsHeaders() throws IOException {
    String start =
        "GET /readyz HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n" + END + "0\r\n";
    try (var server = serve(Optional.empty())) {
      assertThat(ask(server, start + FIELD.repeat(97) + "\r\n")).startsWith(ANSWERED);
      assertThat(ask(server, start + FIELD.repeat(98) + "\r\n")).doesNotContain(ANSWERED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void aSessionKeepsOneShortName(String protocol, @TempDir Path directory) throws Exception {
    var files =
        CertificateAuthority.in(directory, InstantSource.system()).issue(HostNames.parse(HOST), 30);
    try (var tls = new NodeTls(files, HOST, InstantSource.system());
        var server = serve(Optional.of(tls.context()))) {
      var host = new SNIHostName("localhost");
      var other = new SNIServerName(1, new byte[8]) {};
      var endless = new SNIHostName("a.".repeat(200) + "example");

      assertThat(isAnswered(files, server, protocol, List.of())).isTrue();
      assertThat(isAnswered(files, server, protocol, List.of(host))).isTrue();
      assertThat(isAnswered(files, server, protocol, List.of(host, other))).isFalse();
      assertThat(isAnswered(files, server, protocol, List.of(endless))).isFalse();
    }
  }

  /// The page has megabytes, and `HEAD` asks for their digest without having to receive them.
  @Test
  void theMapIsHashedOnlyOnce() throws IOException {
    new MapRoutes(Optional.empty()).addTo(router);
    try (var server = serve(Optional.empty())) {
      assertThat(ask(server, "HEAD / HTTP/1.1\r\nHost: localhost\r\n" + END))
          .contains("Content-Digest: sha-256=");
    }
  }

  @Test
  void aReplyThatHasItsDigestIsNotHashedAgain() throws IOException {
    router.get("/", _ -> HttpReply.json(200, 0).withHeader("Content-Digest", "known"));
    try (var server = serve(Optional.empty())) {
      assertThat(
              ask(server, "HEAD / HTTP/1.1\r\nHost: a\r\nWant-Content-Digest: sha-256=1\r\n" + END))
          .contains("Content-Digest: known");
    }
  }

  /// The route stands in for the work of answering, which waits for a core.
  @Test
  void aWaveOfStrangersIsNotAtWorkAllAtOnce() throws Exception {
    router.get("/", _ -> HttpReply.json(200, hold()));
    try (var server = serve(Optional.empty())) {
      sendWave(server, "GET / HTTP/1.1\r\nHost: localhost\r\n" + END);
      await().atMost(TIMEOUT).until(() -> atWork.get() >= Dispatcher.MAX_STRANGERS_IN_A_ROUTE);

      assertThat(ask(server, PROBE + END)).as("another route").startsWith(ANSWERED);
      assertThat(atWork).hasValue(Dispatcher.MAX_STRANGERS_IN_A_ROUTE);
      assertTheWaveIsAnswered();
    }
  }

  @Test
  void norIsItReadAllAtOnceAheadOfACallerWithAToken() throws Exception {
    holdReads();
    try (var server = serve(Optional.empty());
        var known = new Socket(InetAddress.ofLiteral(HOST), server.port())) {
      send(known, WITH_TOKEN + "\r\n");
      assertThat(known.getInputStream().read()).isEqualTo('H');
      holding.set(true);
      sendWave(server, PROBE + END);
      await().atMost(TIMEOUT).until(() -> atWork.get() >= StrangerTurns.MAX_AT_ONCE);
      holding.set(false);

      assertThat(ask(known, WITH_TOKEN + END)).contains(ANSWERED);
      assertThat(atWork).hasValue(StrangerTurns.MAX_AT_ONCE);
      assertThat(passed).hasValue(2);
      assertTheWaveIsAnswered();
    }
  }

  /// Until it has been read, nothing tells it from the others.
  @Test
  void aNewConnectionWithATokenPassesAWaveFromItsOwnAddress() throws Exception {
    holdReads();
    try (var server = serve(Optional.empty())) {
      holding.set(true);
      sendWave(server, PROBE + END);
      await().atMost(TIMEOUT).until(() -> atWork.get() >= StrangerTurns.MAX_AT_ONCE);
      holding.set(false);
      try (var honest = new Socket(InetAddress.ofLiteral(HOST), server.port())) {
        honest.setSoTimeout(3_000);
        send(honest, WITH_TOKEN + END);

        KnownBug.expectFailure(
            "KL27, a shared address",
            "Read timed out",
            () -> assertThatCode(honest.getInputStream()::read).doesNotThrowAnyException());
      }
    }
  }

  /// The search for the route stands in for the work of reading.
  private void holdReads() {
    router =
        new Router(
                () -> {
                  var _ = holding.get() ? hold() : passed.incrementAndGet();
                  return Optional.empty();
                })
            .get("/healthz", _ -> HttpReply.json(200, List.of()));
  }

  private int hold() {
    atWork.incrementAndGet();
    return mayEnd.join();
  }

  private void sendWave(HttpServer server, String request) throws IOException {
    while (strangers.size() < WAVE) {
      strangers.add(new Socket(InetAddress.ofLiteral(HOST), server.port()));
      send(strangers.getLast(), request);
    }
  }

  private void assertTheWaveIsAnswered() throws IOException {
    mayEnd.complete(0);
    for (Socket stranger : strangers) {
      assertThat(ask(stranger, "")).startsWith(ANSWERED);
    }
  }

  @AfterEach
  void closeStrangers() throws IOException {
    mayEnd.complete(0);
    for (Socket socket : strangers) {
      socket.close();
    }
  }

  private static boolean isAnswered(
      TlsFiles files, HttpServer server, String protocol, List<SNIServerName> names)
      throws IOException {
    SSLContext client = TlsContexts.trusting(files.authorities());
    try (var socket = (SSLSocket) client.getSocketFactory().createSocket(HOST, server.port())) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setProtocols(new String[] {protocol});
      parameters.setServerNames(names);
      socket.setSSLParameters(parameters);
      return ask(socket, PROBE + END).startsWith(ANSWERED);
    } catch (IOException _) {
      return false;
    }
  }

  private HttpServer serve(Optional<SSLContext> tls) throws IOException {
    return new HttpServer(
        new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
        new Credentials(Optional.of(SECRET), Map.of()),
        tls,
        router,
        new PrometheusRegistry());
  }

  private static String ask(HttpServer server, String request) throws IOException {
    try (var socket = new Socket(InetAddress.ofLiteral(HOST), server.port())) {
      return ask(socket, request);
    }
  }

  private static String ask(Socket socket, String request) throws IOException {
    socket.setSoTimeout(60_000);
    send(socket, request);
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }

  private static void send(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
  }
}
