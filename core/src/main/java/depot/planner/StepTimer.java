package depot.planner;

import depot.plan.Plan;
import depot.query.DropSource;
import depot.search.Deadline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/// Charges the time and bytes of a plan to its steps. The bytes of nets all go to "summarise",
/// whichever step asked for them, so the other steps show audits and pins alone.
final class StepTimer {
  private static final int MAX_EVENTS = 120;

  private final DropSource drops;
  private final Deadline clock;
  private final Map<String, Plan.Step> steps = new LinkedHashMap<>();
  private final Queue<String> events = new ConcurrentLinkedQueue<>();
  private double chargedSeconds;
  private long chargedBytes;
  private long chargedSummaryBytes;

  StepTimer(DropSource drops, Deadline clock) {
    this.drops = drops;
    this.clock = clock;
    this.chargedSeconds = clock.secondsElapsed();
    this.chargedSummaryBytes = drops.summaryBytesMoved();
    this.chargedBytes = drops.bytesMoved();
    note("begun");
  }

  /// Charges everything since the last call to a step, and returns those seconds.
  double charge(String step) {
    double seconds = clock.secondsElapsed() - chargedSeconds;
    long summaryBytes = drops.summaryBytesMoved() - chargedSummaryBytes;
    long bytes = Math.max(summaryBytes, drops.bytesMoved() - chargedBytes);
    chargedSeconds += seconds;
    chargedSummaryBytes += summaryBytes;
    chargedBytes += bytes;
    if (summaryBytes > 0) {
      add(new Plan.Step("summarise", 0, summaryBytes));
    }
    add(new Plan.Step(step, seconds, bytes - summaryBytes, drops.takeSlowestNode()));
    record(chargedSeconds, step);
    return seconds;
  }

  /// Adds the end of something to the [#timeline]. Any thread may call it.
  void note(String event) {
    record(clock.secondsElapsed(), event);
  }

  void note(String event, double length) {
    note(String.format(Locale.ROOT, "%s %.6g", event, length));
  }

  private void record(double seconds, String event) {
    if (events.size() >= MAX_EVENTS) {
      events.poll();
    }
    events.add(String.format(Locale.ROOT, "%.2f %s", seconds, event));
  }

  /// For the log: the latest steps and events, each after the second at which it ended.
  String timeline() {
    return String.join(", ", events);
  }

  /// From the request to the last charge, or to this timer's start.
  double chargedSeconds() {
    return chargedSeconds;
  }

  /// Names a method that another step used. It is charged nothing.
  void name(String method) {
    add(new Plan.Step(method, 0, 0));
  }

  List<Plan.Step> steps() {
    return List.copyOf(steps.values());
  }

  private void add(Plan.Step step) {
    steps.merge(
        step.name(),
        step,
        (a, b) ->
            new Plan.Step(
                a.name(),
                a.seconds() + b.seconds(),
                a.bytesMoved() + b.bytesMoved(),
                Plan.NodeTime.longer(a.slowestNode(), b.slowestNode())));
  }
}
