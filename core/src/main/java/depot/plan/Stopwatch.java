package depot.plan;

import depot.search.Deadline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Charges the time and bytes of a plan to its steps.
final class Stopwatch {
  private final Drops drops;
  private final Deadline clock;
  private final Map<String, Plan.Step> steps = new LinkedHashMap<>();
  private double chargedSeconds;
  private long chargedBytes;

  Stopwatch(Drops drops, Deadline clock) {
    this.drops = drops;
    this.clock = clock;
    this.chargedSeconds = clock.secondsElapsed();
    this.chargedBytes = drops.bytesMoved();
  }

  /// Charges everything since the last call to a step, and returns those seconds.
  double charge(String step) {
    var spent =
        new Plan.Step(
            step, clock.secondsElapsed() - chargedSeconds, drops.bytesMoved() - chargedBytes);
    chargedSeconds += spent.seconds();
    chargedBytes += spent.bytesMoved();
    steps.merge(
        step,
        spent,
        (a, b) -> new Plan.Step(step, a.seconds() + b.seconds(), a.bytesMoved() + b.bytesMoved()));
    return spent.seconds();
  }

  List<Plan.Step> steps() {
    return List.copyOf(steps.values());
  }
}
