package depot.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;

/// A test that leads a group through given steps. On a busy machine, an election of the group's own
/// may come in between. The test then begins again, but never once an assertion has failed.
interface Schedule {
  int MAX_ATTEMPTS = 6;
  Duration STEP_TIMEOUT = Duration.ofSeconds(20);

  /// The group has not taken a step that the schedule needs.
  final class MissedException extends Exception {}

  void run(Path directory) throws Exception;

  static void play(Path root, Schedule schedule) throws Exception {
    for (int attempt = 1; ; attempt++) {
      try {
        schedule.run(root.resolve("attempt-" + attempt));
        return;
      } catch (MissedException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
        System.out.println("The schedule was missed at " + e.getStackTrace()[1]);
      }
    }
  }

  /// Only for a step that sets the fault up, and not for anything that is promised.
  static void reach(Callable<Boolean> step) throws Exception {
    if (!Stalls.happensWithin(STEP_TIMEOUT, step)) {
      throw new MissedException();
    }
  }
}
