package depot.lab.faults.traffic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import depot.formats.DropBinary;
import depot.formats.RequestIntegrity;
import depot.geometry.Space;
import depot.lab.faults.history.ClockDrift;
import depot.lab.faults.history.History;
import depot.lab.faults.history.HttpExchangeRecord;
import java.io.Closeable;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tools.jackson.databind.json.JsonMapper;

/// Plain HTTP that records every request and whatever came of it. Unlike depot's own client, it
/// hides no failure and avoids no node.
public final class RecordingClient implements AutoCloseable {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(150);
  private static final Duration CLOCK_READING_INTERVAL = Duration.ofMillis(10);
  private static final long MAX_CLOCK_READING_MICROS = 500;

  /// @param body CSV, or a JSON object
  public record Request(String method, String target, String body, Duration timeout) {
    static Request get(String target) {
      return new Request("GET", target, "", Duration.ofSeconds(15));
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .executor(Executors.newVirtualThreadPerTaskExecutor())
          .build();
  private final Instant began = Instant.now();
  private final long beganNanos = System.nanoTime();
  private final Queue<HttpExchangeRecord> exchanges = new ConcurrentLinkedQueue<>();
  private final Queue<History.Span> wrongClocks = new ConcurrentLinkedQueue<>();
  private final ClockDrift.Recorder drift = new ClockDrift.Recorder();
  private final Map<String, String> responses = new ConcurrentHashMap<>();
  private final Supplier<List<URI>> nodes;
  private final Set<URI> silent = ConcurrentHashMap.newKeySet();
  private final Optional<String> secret;
  private volatile boolean closed;

  public RecordingClient(Supplier<List<URI>> nodes, Optional<String> secret) {
    this.nodes = nodes;
    this.secret = secret;
  }

  /// A client that also records how the host's two clocks drift apart. Those of the simulation
  /// never do, and another thread there would change what every seed does.
  public static RecordingClient onRealClocks(Supplier<List<URI>> nodes, Optional<String> secret) {
    var client = new RecordingClient(nodes, secret);
    Thread.ofPlatform().daemon().name("clock-drift").start(client::readClocks);
    return client;
  }

  public long nowMicros() {
    return (System.nanoTime() - beganNanos) / 1_000;
  }

  public URI anyNode(RandomGenerator random) {
    List<URI> all = nodes.get();
    return all.get(random.nextInt(all.size()));
  }

  /// Any node but those whose last request timed out, for checks that a dead machine would only
  /// slow.
  URI answeringNode(RandomGenerator random) {
    List<URI> answering = nodes.get().stream().filter(node -> !silent.contains(node)).toList();
    return answering.isEmpty() ? anyNode(random) : answering.get(random.nextInt(answering.size()));
  }

  /// One attempt, which names the revision if the node asks for it. If the thread is interrupted,
  /// it counts as unanswered.
  public HttpExchangeRecord send(URI node, Request request) {
    long sentMicros = nowMicros();
    long endNanos = System.nanoTime() + request.timeout.toNanos();
    HttpRequest.Builder builder = build(node, request);
    var reply = http.sendAsync(builder.build(), BodyHandlers.ofString());
    int status = HttpExchangeRecord.NO_ANSWER;
    String response;
    try {
      var answer = reply.get(request.timeout.toNanos(), NANOSECONDS);
      while (answer.statusCode() == 428 || answer.statusCode() == 412) {
        String revision = JsonMapper.shared().readTree(answer.body()).get("revision").asString();
        builder.setHeader(RequestIntegrity.REVISION_HEADER, revision);
        reply = http.sendAsync(builder.build(), BodyHandlers.ofString());
        answer = reply.get(endNanos - System.nanoTime(), NANOSECONDS);
      }
      status = answer.statusCode();
      response = answer.body();
      silent.remove(node);
    } catch (ExecutionException | TimeoutException | InterruptedException failure) {
      reply.cancel(true);
      response = failure.toString();
      if (failure instanceof TimeoutException) {
        silent.add(node);
      } else if (failure instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
    }
    var exchange =
        new HttpExchangeRecord(
            node.getAuthority(),
            request.method,
            request.target,
            request.body,
            sentMicros,
            nowMicros(),
            status,
            responses.computeIfAbsent(response, same -> same));
    exchanges.add(exchange);
    return exchange;
  }

  /// Tries one node after another until the answer is conclusive, or the thread is interrupted.
  public HttpExchangeRecord sendUntilAnswered(Request request, Supplier<URI> choice)
      throws InterruptedException {
    HttpExchangeRecord exchange = send(choice.get(), request);
    for (int attempt = 1; exchange.inconclusive(); attempt++) {
      Thread.sleep(RETRY_PAUSE.multipliedBy(Math.ceilDiv(Math.min(attempt, 40), 4)));
      exchange = send(choice.get(), request);
    }
    return exchange;
  }

  /// Until the result is closed, the times of day that nodes state prove nothing.
  public Closeable distrustClocks() {
    var open = new History.Span(nowMicros(), Long.MAX_VALUE);
    wrongClocks.add(open);
    return () -> {
      wrongClocks.add(new History.Span(open.fromMicros(), nowMicros()));
      wrongClocks.remove(open);
    };
  }

  public History history(Space space, int partitions) {
    return new History(
        space, partitions, began, drift.drift(), List.copyOf(wrongClocks), List.copyOf(exchanges));
  }

  @Override
  public void close() {
    closed = true;
    http.shutdownNow();
  }

  /// A stall between reading the two clocks would pass for drift, and excuse plans that were issued
  /// meanwhile. Such a reading is left out.
  private void readClocks() {
    while (!closed) {
      long micros = nowMicros();
      long timeOfDayMicros = Duration.between(began, Instant.now()).toNanos() / 1_000;
      if (nowMicros() - micros <= MAX_CLOCK_READING_MICROS) {
        drift.add(new ClockDrift.Reading(micros, timeOfDayMicros - micros));
      }
      LockSupport.parkNanos(CLOCK_READING_INTERVAL.toNanos());
    }
  }

  private HttpRequest.Builder build(URI node, Request request) {
    var builder = HttpRequest.newBuilder(node.resolve(request.target));
    secret.ifPresent(token -> builder.header("Authorization", "Bearer " + token));
    if (!request.body.isEmpty()) {
      String csv = request.target.contains("Column=") ? DropBinary.MEDIA_TYPE + "+csv" : "text/csv";
      builder.header("Content-Type", request.body.startsWith("{") ? "application/json" : csv);
    }
    return builder.method(request.method, BodyPublishers.ofString(request.body));
  }
}
