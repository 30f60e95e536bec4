package depot.lab.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.history.Promise;
import depot.lab.faults.history.Violation;
import depot.lab.faults.traffic.RecordingClient;
import depot.lab.faults.traffic.RecordingClient.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;

/// Makes asynchronous requests, follows them at any nodes, and cancels some. A request that was
/// accepted must end, and its plan or its cancellation must then stand. The plans go into the
/// history.
final class RequestTraffic {

  private static final Duration POLL_PAUSE = Duration.ofMillis(200);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

  /// The longest leaves time to lose a planner whose standby has a draft.
  private static final List<String> SECONDS = List.of("0", "0.5", "1.5");

  private static final int PUBLISHED = 303;
  private static final int CANCELLED = 410;

  private final RecordingClient clients;
  private final ClusterConnection connection;
  private final SplittableRandom random;
  private final Consumer<Violation> report;

  /// By the request's path. A refusal is not among them, since a copy of the question that the
  /// network delayed may start the request again.
  private final Map<String, HttpExchangeRecord> lastingEnds = new LinkedHashMap<>();

  RequestTraffic(
      RecordingClient clients,
      ClusterConnection connection,
      SplittableRandom random,
      Consumer<Violation> report) {
    this.clients = clients;
    this.connection = connection;
    this.random = random;
    this.report = report;
  }

  void ask() throws IOException, InterruptedException {
    String question =
        "{\"k\": %d, \"seconds\": %s, \"threads\": 1}"
            .formatted(random.nextInt(1, 30), SECONDS.get(random.nextInt(SECONDS.size())));
    ApiRequest request =
        ApiRequest.of("POST", "/v1/plans", "application/json", question.getBytes(UTF_8))
            .withHeader("Prefer", "respond-async")
            .withHeader("Idempotency-Key", Long.toString(random.nextLong()))
            .preferring(clients.anyNode(random));
    String path = connection.send(request).headers().firstValue("Location").orElseThrow();
    if (random.nextInt(3) == 0) {
      Thread.sleep(random.nextInt(1_000));
      send("DELETE", path);
    }
    HttpExchangeRecord end = awaitEnd(path);
    if (end.status() == PUBLISHED) {
      String plan = "/v1/plans/" + JsonMapper.shared().readTree(end.response()).required("plan");
      if (send("GET", plan).succeeded()) {
        send("GET", plan + "/certificate.csv");
      }
    }
    if (end.status() == PUBLISHED || end.status() == CANCELLED) {
      lastingEnds.put(path, end);
    } else if (!end.inconclusive()) {
      report.accept(Promise.NEVER_WRONG.broken("%s got %s", end, end.response()));
    }
  }

  private HttpExchangeRecord awaitEnd(String path) throws InterruptedException {
    while (true) {
      HttpExchangeRecord state = send("GET", path);
      if (state.inconclusive() ? state.response().contains("\"refused\"") : !state.succeeded()) {
        return state;
      }
      Thread.sleep(POLL_PAUSE);
    }
  }

  private HttpExchangeRecord send(String method, String path) {
    return clients.send(clients.anyNode(random), new Request(method, path, "", ATTEMPT_TIMEOUT));
  }

  /// Asks again how each request has ended.
  void finish() throws InterruptedException {
    for (var first : lastingEnds.entrySet()) {
      HttpExchangeRecord before = first.getValue();
      HttpExchangeRecord now = awaitEnd(first.getKey());
      if (now.status() != before.status() || !now.response().equals(before.response())) {
        report.accept(
            Promise.SAVED_ONCE.broken(
                "%s got %s, but %s got %s", before, before.response(), now, now.response()));
      }
    }
  }
}
