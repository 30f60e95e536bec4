package depot.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Over raw sockets, as a hostile client would.
@Execution(ExecutionMode.CONCURRENT)
class HttpServerTest {
  private static final String SECRET = "the-secret-of-the-cluster";
  private static final String TOKEN = "the-token-of-the-clients";
  private static final String SMALL = "/v1/partitions/{p}/small";
  private static final String LARGE = "/v1/partitions/{p}/large";
  private static final String HOLD = "/v1/partitions/{p}/hold";
  private static final int LIMIT = 32 << 20;

  private final CountDownLatch holding = new CountDownLatch(1);
  private final CountDownLatch released = new CountDownLatch(1);
  private final Router router =
      new Router()
          .get("/healthz", _ -> Reply.json(200, "alive"))
          .get(
              "/echo/{word}",
              call -> Reply.json(200, List.of(call.path("word"), call.query("q").orElse(""))))
          .get("/v1/admin/thing", _ -> Reply.json(200, "done"))
          .get("/v1/partitions/{p}/drops", call -> Reply.json(200, call.isAdministrator()))
          .get("/broken", _ -> Reply.json(200, List.of().getFirst()))
          .put(SMALL, call -> Reply.json(200, call.body(10).length))
          .put(LARGE, call -> Reply.json(200, call.body(LIMIT).length))
          .put(HOLD, this::hold);
  private final HttpServer server;

  HttpServerTest() throws IOException {
    var credentials =
        new Credentials(Optional.of(SECRET), Map.of(Duty.PLAN, TOKEN, Duty.INGEST, TOKEN));
    server =
        new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            credentials,
            Optional.empty(),
            router,
            new PrometheusRegistry());
  }

  private Reply hold(Call call) throws InterruptedException {
    int length = call.body(LIMIT).length;
    holding.countDown();
    released.await();
    return Reply.json(200, length);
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
  void thePlanTokenExportsIfThereIsNoExportToken() {
    assertThat(send(head("GET /v1/partitions/0/drops", TOKEN))).endsWith("false");
    assertThat(send(head("GET /v1/partitions/0/drops", SECRET))).endsWith("true");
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

    released.countDown();
    assertThat(held.join()).endsWith("" + LIMIT);
    assertThat(send(put("/v1/partitions/0/large", 1 << 20))).endsWith("" + (1 << 20));
  }

  @Test
  void slowClientsHoldNoRoomAndAreSentAway() throws IOException {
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
