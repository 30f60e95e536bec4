package depot.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cluster.Waits;
import depot.formats.RequestIntegrity;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Over raw sockets, as a hostile client would.
@Execution(ExecutionMode.CONCURRENT)
class HttpServerTest {
  private static final String SECRET = "the-secret-of-the-cluster";
  private static final String TOKEN = "the-token-of-the-clients";
  private static final String SMALL = "/v1/partitions/{p}/small";
  private static final String LARGE = "/v1/partitions/{p}/large";
  private static final String HOLD = "/v1/partitions/{p}/hold";
  private static final String READ_TOKEN = "the-token-of-the-readers";
  private static final int MAX_CONNECTIONS = 256;
  private static final int LIMIT = 32 << 20;

  private final CountDownLatch holding = new CountDownLatch(1);
  private final CountDownLatch released = new CountDownLatch(1);
  private final Router router =
      new Router()
          .get("/healthz", _ -> HttpReply.json(200, "alive"))
          .get(
              "/echo/{word}",
              call -> HttpReply.json(200, List.of(call.path("word"), call.query("q").orElse(""))))
          .get("/v1/admin/thing", _ -> HttpReply.json(200, "done"))
          .get("/v1/partitions/{p}/drops", call -> HttpReply.json(200, call.isAdministrator()))
          .get("/broken", _ -> HttpReply.json(200, List.of().getFirst()))
          .put(SMALL, call -> HttpReply.json(200, call.body(10).length))
          .put(LARGE, call -> HttpReply.json(200, call.body(LIMIT).length))
          .put(
              "/v1/partitions/{p}/hash",
              call -> HttpReply.json(200, Arrays.hashCode(call.body(LIMIT))))
          .post("/wire/{node}/{method}", _ -> HttpReply.json(200, "peer"))
          .put(
              "/v1/plans",
              call -> {
                throw new ProblemException(400, new String(call.body(LIMIT), ISO_8859_1));
              })
          .post("/v1/plans", this::awaitDeparture)
          .put(HOLD, this::hold);
  private final HttpServer server;

  HttpServerTest() throws IOException {
    var credentials =
        new Credentials(
            Optional.of(SECRET),
            Map.of(Permission.PLAN, TOKEN, Permission.INGEST, TOKEN, Permission.READ, READ_TOKEN));
    server =
        new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            credentials,
            new AllowedHosts(Set.of("depot.example"), true),
            HttpServer.Capacity.ofClients(MAX_CONNECTIONS),
            Optional.empty(),
            router,
            new PrometheusRegistry());
  }

  private HttpReply hold(HttpCall call) throws InterruptedException {
    int length = call.body(LIMIT).length;
    holding.countDown();
    released.await();
    return HttpReply.json(200, length);
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
  }

  @Test
  void pathsAndQueriesAreDecoded() {
    assertThat(send(head("GET /echo/a%20b+c?q=x%26y", TOKEN)))
        .startsWith("HTTP/1.1 200")
        .endsWith("[\"a b+c\",\"x&y\"]");
  }

  @Test
  void beyondLoopbackAndWithoutTlsDropsNeedADigest() throws IOException {
    String path = "PUT /v1/partitions/0/small";
    String length = "Content-Length: 1";
    String digest = "Content-Digest: " + RequestIntegrity.digest(new byte[] {'x'});
    var everywhere = new InetSocketAddress(0);
    var credentials = new Credentials(Optional.of(SECRET), Map.of());
    try (var open =
        new HttpServer(
            everywhere, credentials, Optional.empty(), router, new PrometheusRegistry())) {
      assertThat(reply(open(open, head(path, SECRET, length, digest) + "x")))
          .startsWith("HTTP/1.1 200");
      assertProblem(408, reply(open(open, head(path, SECRET, length, digest) + "y")));
      for (String bare :
          List.of(
              head(path, SECRET, length) + "y",
              head(path, SECRET, length, "Content-Digest: md5=:AA==:") + "y",
              head(path, SECRET, "Transfer-Encoding: chunked") + "1\r\ny\r\n0\r\n\r\n")) {
        assertThat(reply(open(open, bare))).startsWith("HTTP/1.1 400").contains("Content-Digest");
      }
      assertThat(reply(open(open, head(path, SECRET)))).startsWith("HTTP/1.1 200");
    }
    assertThat(send(head(path, SECRET, length) + "y")).startsWith("HTTP/1.1 200");
  }

  @Test
  void everyRefusalIsAProblem() {
    assertProblem(404, send(head("GET /nowhere", TOKEN)));
    assertProblem(405, send(head("DELETE /v1/partitions/0/small", TOKEN)));
    assertProblem(400, send(head("GET /echo/a?q=%zz", TOKEN)));
    assertProblem(400, send(head("GET /echo/%zz", TOKEN)));
    assertProblem(500, send(head("GET /broken", TOKEN)));
    assertProblem(400, send("\0\1\2 not HTTP at all\r\n\r\n"));
    assertProblem(431, send(head("GET /echo/a", TOKEN, "Padding: " + "x".repeat(20_000))));
  }

  @Test
  void onlyProbesAreOpenAndOnlyTheSecretAdministers() {
    assertThat(send(head("GET /healthz", "none"))).startsWith("HTTP/1.1 200");
    assertProblem(401, send(head("GET /echo/a", "wrong")));
    assertProblem(401, send(head("GET /nowhere", "wrong")));
    assertProblem(403, send(head("GET /v1/admin/thing", TOKEN)));
    assertProblem(403, send(head("GET /v1/%61dmin/thing", TOKEN)));
    assertThat(send(head("GET /v1/admin/thing", SECRET))).startsWith("HTTP/1.1 200");
  }

  @Test
  void onlyTheSecretExportsIfThereIsNoExportToken() {
    assertThat(send(head("GET /v1/partitions/0/drops", TOKEN))).contains("needs the export token");
    assertThat(send(head("GET /v1/partitions/0/drops", SECRET))).endsWith("true");
  }

  /// A bad setting would end the node for good.
  @Test
  void aNameThatDoesNotResolveYetIsNoBadSetting() {
    var unresolved = InetSocketAddress.createUnresolved("not-yet.invalid", 0);
    var credentials = new Credentials(Optional.of(SECRET), Map.of());

    assertThatIOException()
        .isThrownBy(() ->
            new HttpServer(
                unresolved, credentials, Optional.empty(), router, new PrometheusRegistry()))
        .withMessageContaining("cannot resolve");
  }

  @Test
  void withoutASecretItListensOnlyOnLoopback() {
    assertThatThrownBy(() ->
            new HttpServer(
                new InetSocketAddress(0),
                new Credentials(Optional.empty(), Map.of()),
                Optional.empty(),
                router,
                new PrometheusRegistry()))
        .hasMessageContaining("without a cluster secret");
  }

  @Test
  void aBodyOverTheLimitIsRefusedWhetherAnnouncedOrNot() {
    String chunked = head("PUT /v1/partitions/0/small", TOKEN, "Transfer-Encoding: chunked");

    assertThat(send(put("/v1/partitions/0/small", 10))).endsWith("10");
    assertProblem(413, send(put("/v1/partitions/0/small", 11)));
    assertProblem(413, send(put("/v1/partitions/0/small", 8 << 20)));
    assertProblem(
        413, send(head("PUT /v1/partitions/0/small", TOKEN, "Content-Length: 99999999999")));
    assertThat(send(chunked + "4\r\nabcd\r\n3\r\nefg\r\n0\r\n\r\n")).endsWith("7");
    assertProblem(413, send(chunked + "6\r\nabcdef\r\n6\r\nabcdef\r\n0\r\n\r\n"));
  }

  @Test
  void bodiesBeyondTheBudgetGet429AndSmallOnesStillPass() throws InterruptedException {
    var held =
        CompletableFuture.supplyAsync(
            () -> send(put("/v1/partitions/0/hold", LIMIT)), Thread::startVirtualThread);
    holding.await();

    String refused = send(put("/v1/partitions/0/large", 1 << 20));
    assertProblem(429, refused);
    assertThat(refused).contains("Retry-After");
    assertThat(send(put("/v1/partitions/0/large", 1000))).endsWith("1000");
    String question = head("PUT /v1/plans", TOKEN, "Content-Length: 100000") + "x".repeat(100_000);
    assertProblem(400, send(question));
    assertThat(send(question)).hasSizeLessThan(20_000);

    released.countDown();
    assertThat(held.join()).endsWith("" + LIMIT);
    assertThat(send(put("/v1/partitions/0/large", 1 << 20))).endsWith("" + (1 << 20));
  }

  @Test
  void slowClientsHoldNoMemoryAndAreDisconnected() throws IOException {
    var slow = new ArrayList<>(List.of(open("GET /echo/a HTTP/1.1\r\nHo"), open("GE")));
    for (int i = 0; i < 50; i++) {
      slow.add(
          open(
              head("PUT /v1/partitions/0/large", TOKEN, "Content-Length: " + LIMIT)
                  + "a few bytes"));
    }
    assertThat(send(put("/v1/partitions/0/large", 1 << 20))).endsWith("" + (1 << 20));
    for (Socket socket : slow) {
      assertProblem(408, reply(socket));
    }
  }

  @Test
  void aTruncatedBodyGetsARetryableStatus() throws IOException {
    Socket socket =
        open(head("PUT /v1/partitions/0/large", TOKEN, "Content-Length: 100") + "a few");
    socket.shutdownOutput();
    assertProblem(408, reply(socket));
  }

  @Test
  void slowUploadsLeaveRoomForOthersAndStillArriveWhole() throws IOException {
    String body = "0123456789abcdefghijklmnopqrstu".repeat(1 << 20);
    int sentFirst = 25 << 20;
    String head = head("PUT /v1/partitions/0/hash", TOKEN, "Content-Length: " + body.length());
    var slow = new ArrayList<Socket>();
    for (int i = 0; i < 2; i++) {
      slow.add(open(head + body.substring(0, sentFirst)));
    }
    await()
        .atMost(Waits.PROMPTLY)
        .until(() -> send(put("/v1/partitions/0/large", 1 << 20)).endsWith("" + (1 << 20)));
    for (Socket socket : slow) {
      socket.getOutputStream().write(body.substring(sentFirst).getBytes(ISO_8859_1));
      assertThat(reply(socket)).endsWith("" + Arrays.hashCode(body.getBytes(ISO_8859_1)));
    }
  }

  /// Every flooding connection is answered too, so none is merely waiting to be accepted.
  @ParameterizedTest
  @CsvSource({"GET /healthz, none", "GET /echo/a, wrong", "GET /echo/a, " + TOKEN})
  void aFloodOfConnectionsEvictsOnlyThoseOfTheSameCaller(String request, String token)
      throws IOException {
    var flood = new ArrayList<Socket>();
    try (Socket peer = open(keptAlive("POST /wire/n/m", SECRET));
        Socket other = open(keptAlive("GET /echo/a", READ_TOKEN))) {
      assertThat(nextStatus(peer)).isEqualTo(200);
      assertThat(nextStatus(other)).isEqualTo(200);
      for (int i = 0; i < MAX_CONNECTIONS + 200; i++) {
        flood.add(open(keptAlive(request, token)));
        flood.getLast().setSoTimeout(20_000);
        assertThat(nextStatus(flood.getLast())).isIn(200, 401);
      }
      assertThat(send(head("GET /echo/a", TOKEN))).startsWith("HTTP/1.1 200");
      peer.getOutputStream().write(keptAlive("POST /wire/n/m", SECRET).getBytes(ISO_8859_1));
      other.getOutputStream().write(keptAlive("GET /echo/a", READ_TOKEN).getBytes(ISO_8859_1));
      assertThat(nextStatus(peer)).isEqualTo(200);
      assertThat(nextStatus(other)).isEqualTo(200);
      assertThat(flood.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : flood) {
        socket.close();
      }
    }
  }

  @Test
  void otherNodesTakeNoneOfTheClientsConnections() throws IOException {
    var sockets = new ArrayList<Socket>();
    try {
      for (int i = 0; i < 2 * MAX_CONNECTIONS; i++) {
        boolean peer = i < MAX_CONNECTIONS;
        sockets.add(
            open(peer ? keptAlive("POST /wire/n/m", SECRET) : keptAlive("GET /echo/a", TOKEN)));
        assertThat(nextStatus(sockets.getLast())).isEqualTo(200);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1024, true, 1024", "16384, true, 4096", "256, false, 768", "1500, false, 4096"})
  void theConnectionsOfClientsFollowTheHeap(long heapMebibytes, boolean planner, int connections) {
    assertThat(HttpServer.clientConnectionsFor(heapMebibytes << 20, planner))
        .isEqualTo(connections);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          127.0.0.1:7400,    ,                           ,            200
          [::1]:7400,        ,                           ,            200
          localhost:7400,    http://localhost:7400,      ,            200
          depot7:7400,       ,                           ,            200
          Depot.Example,     https://depot.example,      ,            200
          127.0.0.1:7400,    https://depot.example,      ,            200
          127.0.0.1:7400,    https://proxy.example,      same-origin, 200
          evil.example:7400, ,                           ,            403
          evil.example:7400, http://evil.example:7400,   same-origin, 403
          127.0.0.1:7400,    http://evil.example,        cross-site,  403
          127.0.0.1:7400,    http://127.0.0.1:3000,      same-site,   403
          127.0.0.1:7400,    http://depot.example.evil,  ,            403
          127.0.0.1:7400,    null,                       ,            403
          """)
  void otherSitesPagesAreRefused(
      String host, @Nullable String origin, @Nullable String site, int status) {
    String headers =
        "Host: "
            + host
            + (origin == null ? "" : "\r\nOrigin: " + origin)
            + (site == null ? "" : "\r\nSec-Fetch-Site: " + site);
    assertThat(send(head("GET /echo/a", TOKEN).replace("Host: here", headers)))
        .startsWith("HTTP/1.1 " + status);
  }

  @Test
  void aRouteLearnsThatItsClientHasLeft() throws IOException, InterruptedException {
    try (Socket _ = open(head("POST /v1/plans", TOKEN, "Content-Length: 0"))) {
      holding.await();
      assertThat(released.await(300, TimeUnit.MILLISECONDS)).isFalse();
    }
    assertThat(released.await(60, TimeUnit.SECONDS)).isTrue();
  }

  private HttpReply awaitDeparture(HttpCall call) {
    call.body(0);
    holding.countDown();
    await().atMost(Duration.ofMinutes(1)).until(call::clientDisconnected);
    released.countDown();
    return HttpReply.json(200, "gone");
  }

  private static String keptAlive(String request, String token) {
    return head(request, token, "Content-Length: 0").replace("Connection: close\r\n", "");
  }

  /// Reads one reply from a connection that stays open.
  private static int nextStatus(Socket socket) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("the connection is open").isNotNegative();
      head.append((char) next);
    }
    String length = head.toString().replaceAll("(?s).*Content-Length: (\\d+).*", "$1");
    socket.getInputStream().skipNBytes(Integer.parseInt(length));
    return Integer.parseInt(head.substring(9, 12));
  }

  private static void assertProblem(int status, String reply) {
    assertThat(reply)
        .startsWith("HTTP/1.1 " + status)
        .contains("application/problem+json", "\"detail\"");
  }

  private static String put(String path, int bytes) {
    return head("PUT " + path, TOKEN, "Content-Length: " + bytes) + "x".repeat(bytes);
  }

  private static String head(String request, String token, String... headers) {
    var lines =
        new ArrayList<>(
            List.of(
                request + " HTTP/1.1",
                "Host: here",
                "Connection: close",
                "Authorization: Bearer " + token));
    lines.addAll(List.of(headers));
    return String.join("\r\n", lines) + "\r\n\r\n";
  }

  private String send(String request) {
    try {
      return reply(open(request));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private Socket open(String request) throws IOException {
    return open(server, request);
  }

  private static Socket open(HttpServer server, String request) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    return socket;
  }

  private static String reply(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
