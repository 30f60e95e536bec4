package depot.lab.simulation;

import depot.cluster.rpc.Crowd;
import depot.lab.faults.history.Promise;
import depot.lab.faults.history.Violation;
import depot.server.http.HttpReply;
import depot.server.http.Router;
import depot.server.http.RouterCalls;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;

/// Passes requests to a node's routes, in place of Jetty, and checks that each is answered in time.
///
/// The time is taken at the node, and leaves out any for which it was frozen: the deadline is on
/// the node's own timer.
final class SimulatedHttpServer {
  private static final Duration QUESTION_GRACE = Duration.ofSeconds(10);
  private static final Duration READ_LIMIT = Duration.ofSeconds(2);
  private static final int FRAMES_SHOWN = 12;

  private final SimulatedProcess process;
  private final Router router;
  private final Supplier<Crowd> crowd;
  private final Consumer<Violation> report;

  SimulatedHttpServer(
      SimulatedProcess process, Router router, Supplier<Crowd> crowd, Consumer<Violation> report) {
    this.crowd = crowd;
    this.process = process;
    this.router = router;
    this.report = report;
  }

  boolean isHub(SimulatedMachine caller) {
    return crowd.get().hubs().stream().anyMatch(hub -> hub.host().equals(caller.name()));
  }

  HttpReply answer(HttpRequest request, byte[] body, BooleanSupplier callerIsGone) {
    var answered = new AtomicBoolean();
    Thread handler = Thread.currentThread();
    limitOf(request, body)
        .ifPresent(limit ->
            afterUnfrozen(
                process.unfrozenNanos() + limit.toNanos(),
                () -> {
                  if (!answered.get()) {
                    reportLate(request, limit, handler);
                  }
                }));
    HttpReply reply = RouterCalls.answer(router, request, body, callerIsGone);
    answered.set(true);
    return reply;
  }

  private void afterUnfrozen(long dueNanos, Runnable action) {
    long leftNanos = dueNanos - process.unfrozenNanos();
    if (leftNanos <= 0) {
      action.run();
    } else {
      process.after(leftNanos, () -> afterUnfrozen(dueNanos, action));
    }
  }

  private void reportLate(HttpRequest request, Duration limit, Thread handler) {
    report.accept(
        Promise.ON_TIME.broken(
            "at %.3f s, %s had no reply after %s ms; it waits at %s",
            EventLoop.current().nowNanos() / 1e9,
            request,
            limit.toMillis(),
            Arrays.stream(handler.getStackTrace())
                .map(StackTraceElement::toString)
                .filter(frame -> frame.startsWith("depot.") && !frame.startsWith("depot.lab."))
                .limit(FRAMES_SHOWN)
                .toList()));
  }

  private static Optional<Duration> limitOf(HttpRequest request, byte[] body) {
    String call = request.method() + " " + request.uri().getPath();
    if (call.startsWith("GET /v1/plans") || call.startsWith("GET /v1/requests/")) {
      return Optional.of(READ_LIMIT);
    }
    if (!call.equals("POST /v1/plans")) {
      return Optional.empty();
    }
    double seconds = JsonMapper.shared().readTree(body).required("seconds").asDouble();
    return Optional.of(QUESTION_GRACE.plusMillis(Math.round(1_000 * seconds)));
  }
}
