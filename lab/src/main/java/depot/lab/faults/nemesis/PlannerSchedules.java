package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;

import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/// The schedule in which planners are lost in mid-search, and their standbys finish the plans. The
/// history's check then covers plans whose sites and certificate came from another node.
final class PlannerSchedules {
  /// No other question of the traffic has these seconds.
  private static final double SECONDS = 4.25;

  private static final int TOO_MANY_REQUESTS = 429;

  private enum Loss {
    KILLED,
    PAUSED,
    /// It goes on searching, and is back when its successor has published.
    CUT_OFF
  }

  private PlannerSchedules() {}

  static void lostInMidSearch(FaultContext context) throws IOException, InterruptedException {
    // The kill is last, since its node may need a while to return.
    for (Loss loss : List.of(Loss.PAUSED, Loss.CUT_OFF, Loss.KILLED)) {
      // The last nodes plan only when the first are busy.
      FaultyMachine asked = context.rig().machines().getLast();
      CompletableFuture<HttpExchangeRecord> answer =
          CompletableFuture.supplyAsync(
              () -> context.traffic().plan(asked.url(), SECONDS), Thread::startVirtualThread);
      context.waitSeconds(1, SECONDS - 0.25);
      Optional<FaultyMachine> planner =
          plannerOfTheQuestion(context).filter(it -> !it.equals(asked));
      if (planner.isPresent()) {
        loseUntil(answer, context, planner.get(), loss);
      }
      requirePlan(context, answer.join());
      context.waitSeconds(2, 3);
    }
  }

  private static Optional<FaultyMachine> plannerOfTheQuestion(FaultContext context)
      throws IOException {
    for (JsonNode request : context.rig().operator().getJson("/v1/requests").path("requests")) {
      if (request.path("seconds").asDouble(0) == SECONDS) {
        String planner = request.path("planner").asString();
        return context.rig().machines().stream().filter(it -> it.id().equals(planner)).findFirst();
      }
    }
    return Optional.empty();
  }

  private static void loseUntil(
      CompletableFuture<?> answer, FaultContext context, FaultyMachine planner, Loss loss)
      throws IOException, InterruptedException {
    context.faultLog().inject("planner-lost", planner);
    context.faultLog().note("  " + loss);
    switch (loss) {
      case KILLED -> {
        planner.kill();
        answer.join();
        planner.start();
      }
      case PAUSED -> {
        planner.pause();
        answer.join();
        planner.resume();
      }
      case CUT_OFF -> {
        try (var _ = context.isolate(planner)) {
          answer.join();
        }
      }
    }
  }

  private static void requirePlan(FaultContext context, HttpExchangeRecord answer)
      throws BrokenPromiseException {
    // The rest of the traffic may fill the planners' queues.
    if (!answer.succeeded() && answer.status() != TOO_MANY_REQUESTS) {
      throw new BrokenPromiseException(
          RECOVERS.broken(
              "with one planner lost, a plan was refused: %s: %s", answer, answer.response()));
    }
    boolean fromDraft = answer.response().contains("\"take over\"");
    context.faultLog().note("  %s, %s a draft".formatted(answer, fromDraft ? "from" : "without"));
  }
}
