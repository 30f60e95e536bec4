package depot.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import depot.cluster.CallCancellationCheck;
import depot.cluster.rpc.HttpRpcTransport;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcException.Kind;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.raft.TcpRelay;
import depot.server.http.Credentials;
import depot.server.http.HttpServer;
import depot.server.http.Router;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpRpcTransportTest {
  private static final Optional<String> SECRET = Optional.of("the-secret-of-the-cluster");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final HttpRpcTransport callee =
      new HttpRpcTransport("cluster", "callee", SECRET, Optional.empty());
  private final HttpRpcTransport caller =
      new HttpRpcTransport("cluster", "caller", SECRET, Optional.empty());
  private final CountDownLatch finished = new CountDownLatch(1);
  private final HttpServer server;
  private final RpcEndpoint endpoint;

  HttpRpcTransportTest() throws IOException {
    var router = new Router();
    RpcRoute.addTo(router, callee);
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        new HttpServer(
            loopback,
            new Credentials(SECRET, Map.of()),
            Optional.empty(),
            router,
            new PrometheusRegistry());
    endpoint = new RpcEndpoint("callee", loopback.getAddress().getHostAddress(), server.port());
    callee.handle("echo", (request, _) -> request);
    callee.handle(
        "fail",
        (_, _) -> {
          throw new IOException("out of luck");
        });
    callee.handle(
        "hang",
        (request, _) -> {
          finished.await();
          return request;
        });
  }

  @AfterEach
  void stop() throws IOException {
    finished.countDown();
    caller.close();
    callee.close();
    server.close();
  }

  /// Batches on their way to a leader, commands for the catalog and audits all travel this way.
  @Test
  void aBitThatFlipsInARequestOrAReplyIsNoticed() throws IOException {
    var received = new CopyOnWriteArrayList<String>();
    callee.handle(
        "save",
        (request, _) -> {
          received.add(new String(request, StandardCharsets.UTF_8));
          return "radius 5".getBytes(StandardCharsets.UTF_8);
        });
    byte[] batch = "48.1,11.5".getBytes(StandardCharsets.UTF_8);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port());
    try (var relay = new TcpRelay(() -> address)) {
      var node = new RpcEndpoint("callee", "127.0.0.1", relay.port());

      relay.damageNext("48.1,");
      assertThatThrownBy(() -> caller.send(node, "save", batch, TIMEOUT))
          .isInstanceOfSatisfying(
              RpcException.class,
              e -> assertThat(e.kind()).isEqualTo(RpcException.Kind.UNREACHABLE));
      assertThat(received).isEmpty();

      relay.damageNext("radius 5");
      assertThatThrownBy(() -> caller.send(node, "save", batch, TIMEOUT))
          .isInstanceOfSatisfying(
              RpcException.class, e -> assertThat(e.kind()).isEqualTo(RpcException.Kind.NO_REPLY));

      assertThat(caller.send(node, "save", batch, TIMEOUT)).asString().isEqualTo("radius 5");
      assertThat(received).containsOnly("48.1,11.5");
    }
  }

  @Test
  void messagesFromEmptyToTheLargestComeBackWhole() throws RpcException {
    for (int length : List.of(0, 1, 20_000, RpcTransport.MAX_MESSAGE_BYTES)) {
      byte[] message = new byte[length];
      new Random(length).nextBytes(message);
      assertThat(Arrays.mismatch(caller.send(endpoint, "echo", message, TIMEOUT), message))
          .isEqualTo(-1);
    }
  }

  @Test
  void aFailureAndATimeoutLookTheSameInLocalAndRemoteCalls() {
    for (RpcTransport transport : List.of(caller, callee)) {
      RpcException failure = failure(transport, endpoint, "fail", TIMEOUT);
      assertThat(failure.kind()).isEqualTo(Kind.FAILED);
      assertThat(failure).hasMessageContaining("out of luck");
      assertThat(failure(transport, endpoint, "hang", Duration.ofMillis(50)).kind())
          .isEqualTo(Kind.NO_REPLY);
      assertThat(failure(transport, endpoint, "unknown", TIMEOUT).kind())
          .isEqualTo(Kind.UNREACHABLE);
    }
  }

  /// A new one may take longer than the next short call has, too.
  @ParameterizedTest
  @ValueSource(ints = {500, 3_000})
  void aShortCallThatTimesOutLeavesItsConnectionToLaterOnes(int millis) throws IOException {
    try (var listener = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());
        var plain = new HttpRpcTransport("cluster", "caller", Optional.empty(), Optional.empty())) {
      var slow = new RpcEndpoint("callee", endpoint.host(), listener.getLocalPort());
      var first =
          CompletableFuture.supplyAsync(
              () -> failure(plain, slow, "first", Duration.ofMillis(millis)),
              Thread::startVirtualThread);
      listener.setSoTimeout(60_000);
      try (Socket connection = listener.accept()) {
        assertThat(first.join().kind()).isEqualTo(Kind.NO_REPLY);
        connection
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        var requests =
            new BufferedReader(
                new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8));
        var reused =
            CompletableFuture.supplyAsync(
                () -> requests.lines().anyMatch(line -> line.contains("/later ")),
                Thread::startVirtualThread);

        while (!reused.isDone()) {
          var _ = failure(plain, slow, "later", Duration.ofMillis(100));
        }

        assertThat(reused.join()).isTrue();
      }
    }
  }

  @Test
  void aCancelledCallStopsItsHandlerAndKeepsItsConnection() throws InterruptedException {
    var begun = new Semaphore(0);
    var stopped = new Semaphore(0);
    callee.handle(
        "until-cancelled",
        (request, deadline) -> {
          begun.release();
          while (!deadline.passed()) {
            Thread.sleep(1);
          }
          stopped.release();
          return request;
        });

    for (int call = 0; call < 20; call++) {
      Thread waiting =
          Thread.startVirtualThread(
              () -> failure(caller, endpoint, "until-cancelled", Duration.ofHours(1)));
      begun.acquire();
      waiting.interrupt();
      assertThat(stopped.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
      waiting.join();
    }

    assertThat(server.connectionsOpened()).isLessThan(10);
  }

  /// Besides the first two, one call goes after each pause of the back-off.
  @Test
  void callsThatKeepTimingOutDoNotEachOpenAConnection() throws RpcException {
    var arrived = new AtomicInteger();
    callee.handle(
        "count-and-hang",
        (request, _) -> {
          arrived.incrementAndGet();
          finished.await();
          return request;
        });
    assertThat(caller.send(endpoint, "echo", new byte[1], TIMEOUT)).hasSize(1);

    for (int call = 0; call < 100; call++) {
      assertThat(failure(caller, endpoint, "count-and-hang", Duration.ofMillis(10)).kind())
          .isEqualTo(Kind.NO_REPLY);
    }

    assertThat(caller.send(endpoint, "echo", new byte[1], TIMEOUT)).hasSize(1);
    assertThat(arrived).hasValueLessThan(50);
  }

  @Test
  void aHandlerHasALittleLessTimeThanItsCaller() throws RpcException {
    var secondsLeft = RpcMethod.of("seconds-left", Double.class);
    callee.serve(secondsLeft, (_, deadline) -> deadline.secondsLeft());
    for (RpcTransport transport : List.of(caller, callee)) {
      assertThat(
              transport.call(
                  endpoint, secondsLeft, new RpcMethod.Empty(), Duration.ofSeconds(1_000)))
          .isBetween(900.0, 950.0);
    }
  }

  @Test
  void aReplyOfAnotherTypeIsAFailedCall() {
    var mistyped = RpcMethod.of("echo", String.class, RpcEndpoint.class);
    assertThatThrownBy(() -> caller.call(endpoint, mistyped, "text", TIMEOUT))
        .isInstanceOf(RpcException.class)
        .hasMessageContaining("malformed reply");
  }

  @Test
  void aHandlerLearnsThatItsCallWasAbandoned() {
    CallCancellationCheck.check(callee, caller, endpoint);
  }

  @Test
  void aCallMeantForAnotherNodeOrClusterIsNotAnswered() {
    var formerOwner = new RpcEndpoint("other", endpoint.host(), endpoint.port());
    assertThat(failure(caller, formerOwner, "echo", TIMEOUT).kind()).isEqualTo(Kind.UNREACHABLE);
    try (var foreign = new HttpRpcTransport("another", "caller", SECRET, Optional.empty());
        var stranger =
            new HttpRpcTransport("cluster", "caller", Optional.empty(), Optional.empty())) {
      assertThat(failure(foreign, endpoint, "echo", TIMEOUT).kind()).isEqualTo(Kind.UNREACHABLE);
      assertThat(failure(stranger, endpoint, "echo", TIMEOUT)).hasMessageContaining("401");
    }
  }

  @Test
  void aCallerOfAnotherIdentityOrOfNoneMayOnlySayHello() throws RpcException {
    callee.handle(RpcTransport.HELLO, (request, _) -> request);
    callee.setIdentity(new UUID(1, 1));
    assertThat(failure(caller, endpoint, "echo", TIMEOUT).kind()).isEqualTo(Kind.UNREACHABLE);

    caller.setIdentity(new UUID(2, 2));
    assertThat(failure(caller, endpoint, "echo", TIMEOUT)).hasMessageContaining("same name");
    assertThat(caller.send(endpoint, RpcTransport.HELLO, new byte[1], TIMEOUT)).hasSize(1);

    caller.setIdentity(new UUID(1, 1));
    assertThat(caller.send(endpoint, "echo", new byte[1], TIMEOUT)).hasSize(1);
  }

  @Test
  void aCallerFromBeforeIdentitiesIsToldThatItIsTooOld() {
    assertThatThrownBy(() -> callee.handler("callee", Optional.of("cluster"), "echo"))
        .hasMessageContaining("too old");
  }

  @Test
  void aClosedPortIsUnreachable() throws IOException {
    server.close();
    assertThat(failure(caller, endpoint, "echo", TIMEOUT).kind()).isEqualTo(Kind.UNREACHABLE);
  }

  private static RpcException failure(
      RpcTransport transport, RpcEndpoint node, String method, Duration timeout) {
    return catchThrowableOfType(
        RpcException.class, () -> transport.send(node, method, new byte[0], timeout));
  }
}
