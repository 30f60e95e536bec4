package depot.plan;

import depot.plan.Cut.UnreachableException;
import depot.search.Deadline;
import depot.search.Problem;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Takes one question from its first cut to publication, and starts over from a new cut whenever a
/// partition, the turn or the archive lets it down.
final class Proceedings {
  /// How long past the question's seconds a partition may stay away.
  private static final double LENIENCE_SECONDS = 10;

  /// A plan is published this soon after its final cut begins, or pins again. The interface allows
  /// five seconds to be ready.
  private static final double FRESH_SECONDS = 4.5;

  /// A plan that is late because it was hard to compute still gets this many tries.
  private static final int LEAST_ATTEMPTS = 3;

  private final Planner planner;
  private final Question question;
  private final Problem problem;
  private final @Nullable Plan earlier;
  private final Deadline limit;
  private final Attendance attendance;
  private final Stopwatch stopwatch;
  private final Inquiry inquiry;
  private boolean searched;
  private @Nullable Assessment assessment;

  Proceedings(
      Planner planner,
      Question question,
      Deadline deadline,
      @Nullable Plan earlier,
      Consumer<Progress> progress) {
    this.planner = planner;
    this.question = question;
    this.problem = new Problem(planner.drops().space(), question.k(), question.siting());
    this.earlier = earlier;
    this.limit = deadline.extendedBy(LENIENCE_SECONDS);
    this.attendance = new Attendance(planner.drops(), question.allowPartial(), limit);
    this.stopwatch = new Stopwatch(planner.drops(), deadline);
    this.inquiry = new Inquiry(question, problem, earlier, deadline, stopwatch, progress, planner);
  }

  Outcome conclude() {
    for (int attempt = 1; ; attempt++) {
      Cut cut = attendance.await();
      double pinSeconds = stopwatch.charge("pin");
      if (!attendance.suffices(cut)) {
        return unavailable(cut.missing());
      }
      if (cut.coverage().drops() == 0) {
        return new Outcome.Unanswerable("there are no drops to plan for");
      }
      Outcome outcome = attempt(cut, pinSeconds);
      if (!(outcome instanceof Outcome.Unavailable)
          || (attempt >= LEAST_ATTEMPTS && limit.passed())) {
        return outcome;
      }
    }
  }

  private Outcome attempt(Cut cut, double pinSeconds) {
    try {
      if (!searched && !question.oneRound()) {
        inquiry.search(cut, pinSeconds);
        searched = true;
      }
      return issue();
    } catch (RuntimeException failure) {
      // A search's threads wrap what they throw.
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof UnreachableException unreachable) {
          attendance.noteSilent(unreachable.partitions);
          return unavailable(unreachable.partitions);
        }
      }
      throw failure;
    }
  }

  private Outcome issue() {
    Deadline patience = limit.fromNow(Math.max(limit.secondsLeft(), LENIENCE_SECONDS));
    try (Publisher.Turn turn = planner.publisher().awaitTurn(patience).orElse(null)) {
      if (turn == null) {
        return unpublished("no turn to publish came in time");
      }
      stopwatch.charge("queue");
      Instant issuedAt = planner.calendar().instant();
      Deadline fresh = limit.fromNow(FRESH_SECONDS);
      Cut cut = attendance.pin();
      if (!attendance.suffices(cut)) {
        return unavailable(cut.missing());
      }
      Assessment assessed = assess(cut).orElse(null);
      if (assessed == null) {
        return new Outcome.Unanswerable(
            "one round cannot keep epsilon %s within %s cells; raise epsilon, or let the plan be audited"
                .formatted(question.epsilon(), OneRound.BUDGET));
      }
      stopwatch.charge("issue");
      if (fresh.passed()) {
        return unpublished("the final audit keeps taking over %s s".formatted(FRESH_SECONDS));
      }
      return turn.publish(plan(issuedAt, cut, assessed))
          .<Outcome>map(Outcome.Issued::new)
          .orElse(unpublished("the archive did not take the plan"));
    }
  }

  /// A cut that has not moved since the last attempt needs no second audit.
  private Optional<Assessment> assess(Cut cut) {
    if (assessment == null || !assessment.coverage().equals(cut.coverage())) {
      assessment =
          question.oneRound()
              ? OneRound.assess(problem, question.guaranteedFactor(), cut).orElse(null)
              : inquiry.assess(cut);
    }
    return Optional.ofNullable(assessment);
  }

  private Plan plan(Instant issuedAt, Cut cut, Assessment assessed) {
    var plan =
        new Plan(
            0,
            issuedAt,
            question,
            cut.coverage(),
            cut.missing(),
            assessed.sites(),
            assessed.radius(),
            assessed.certificate(),
            assessed.service(),
            earlier == null ? null : assessed.movementFrom(earlier),
            stopwatch.steps());
    if (plan.factor() > question.guaranteedFactor()
        || plan.lowerBound() > plan.radius()
        || plan.sites().size() > question.k()) {
      throw new IllegalStateException(
          "%s sites for k = %s, with radius %s and bound %s"
              .formatted(plan.sites().size(), question.k(), plan.radius(), plan.lowerBound()));
    }
    return plan;
  }

  private static Outcome unavailable(List<Integer> missing) {
    return new Outcome.Unavailable("partitions %s are unavailable".formatted(missing), missing);
  }

  private static Outcome unpublished(String reason) {
    return new Outcome.Unavailable(reason, List.of());
  }
}
