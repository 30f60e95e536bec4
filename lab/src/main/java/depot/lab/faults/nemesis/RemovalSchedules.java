package depot.lab.faults.nemesis;

import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.util.List;

/// The schedules that start retractions and erasures, or dates and expiries. Those go on through
/// all the later rounds of the trial.
final class RemovalSchedules {
  private static final int CRASHES = 2;

  /// Long enough that a removal often falls between the early cut and the final one.
  private static final double SEARCH_SECONDS = 1.5;

  private RemovalSchedules() {}

  static void removals(FaultContext context) throws IOException, InterruptedException {
    context.faultLog().inject("removals", "from now on");
    context.traffic().startRemovals();
    planThroughCrashes(context);
  }

  static void dates(FaultContext context) throws IOException, InterruptedException {
    context.faultLog().inject("dates", "from now on");
    context.traffic().startDates();
    planThroughCrashes(context);
  }

  private static void planThroughCrashes(FaultContext context)
      throws IOException, InterruptedException {
    for (int crash = 0; crash < CRASHES; crash++) {
      var _ = context.traffic().plan(SEARCH_SECONDS);
      var _ = context.traffic().plan(SEARCH_SECONDS);
      FaultyMachine victim = context.damageable();
      context.faultLog().inject("power-loss", victim);
      context.cutPower(List.of(victim));
      var _ = context.traffic().plan(SEARCH_SECONDS);
      victim.start();
      context.waitSeconds(3, 4);
    }
  }
}
