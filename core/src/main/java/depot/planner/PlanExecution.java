package depot.planner;

import depot.cut.Cut;
import depot.cut.Cut.UnreachableException;
import depot.cut.RefusalDeadline;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.search.Deadline;
import depot.search.Problem;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Takes one question from its first cut to publication, and starts over from a new cut whenever a
/// partition, the turn or the archive lets it down.
final class PlanExecution {
  /// A plan on an older cut is not offered to the publisher, which would refuse it at five seconds.
  /// This only saves work: the publisher's clock enforces the limit.
  private static final double FRESH_SECONDS = 4.5;

  /// A first cut does not wait longer for the publisher's clock. Without it, it cannot be final.
  private static final double FIRST_CUT_CLOCK_TIMEOUT_SECONDS = 0.5;

  /// A plan that is late because it was hard to compute still gets this many tries.
  private static final int MIN_ATTEMPTS = 3;

  private static final PlanOutcome NO_TURN =
      unpublished(
          "the plan was not published: the catalog did not answer in time, or other plans held the"
              + " queue. See 'depot status', and ask again");

  /// The moment at which a cut began, and how long a plan on it may still be published.
  private record Issue(Instant at, Deadline fresh) {}

  private final Planner planner;
  private final Question question;
  private final @Nullable Plan earlier;
  private final RefusalDeadline limit;
  private final CutPinner attendance;
  private final StepTimer stopwatch;
  private final PlanStrategy approach;
  private boolean searched;
  private @Nullable SiteEvaluation assessment;

  PlanExecution(
      Planner planner,
      Question question,
      Deadline deadline,
      @Nullable Plan earlier,
      Consumer<PlanProgress> progress) {
    this.planner = planner;
    this.question = question;
    this.earlier = earlier;
    this.limit = RefusalDeadline.of(deadline, question.seconds());
    this.attendance = new CutPinner(planner.drops(), question.allowPartial(), limit);
    this.stopwatch = new StepTimer(planner.drops(), deadline);
    this.approach = approach(deadline, progress);
  }

  private PlanStrategy approach(Deadline deadline, Consumer<PlanProgress> progress) {
    Space space = planner.drops().space();
    Points fixed = question.fixedIn(space);
    return switch (question.kind()) {
      case PLAN -> {
        if (question.oneRound()) {
          yield new OneRoundStrategy(question);
        }
        Problem problem = Problem.of(question, space, question.k());
        yield new MinRadiusStrategy(
            question, problem, earlier, deadline, stopwatch, progress, planner);
      }
      case FEWEST -> new MinSitesStrategy(question, deadline, planner, stopwatch, progress);
      case SCORE ->
          cut -> SiteEvaluation.exact(cut, fixed, Certificate.none(space), cut.tally(fixed));
    };
  }

  PlanOutcome conclude() {
    for (int attempt = 1; ; attempt++) {
      if (limit.deadline().cancelled().getAsBoolean()) {
        return unpublished("the request was cancelled");
      }
      Optional<Issue> first =
          searches() ? Optional.empty() : beginIssue(limit.allow(FIRST_CUT_CLOCK_TIMEOUT_SECONDS));
      Cut cut = attendance.await();
      double pinSeconds = stopwatch.charge("pin");
      if (!attendance.suffices(cut)) {
        return unavailable(cut.missing());
      }
      if (cut.coverage().drops() == 0) {
        return new PlanOutcome.Unanswerable("there are no drops to plan for");
      }
      PlanOutcome outcome = attempt(cut, first, pinSeconds);
      if (!(outcome instanceof PlanOutcome.Unavailable refusal)
          || (limit.passed() && (attempt >= MIN_ATTEMPTS || isFinal(refusal)))) {
        return outcome;
      }
    }
  }

  /// A partial plan tries again without the partitions that were silent.
  private boolean isFinal(PlanOutcome.Unavailable refusal) {
    return refusal.equals(NO_TURN)
        || (!question.allowPartial()
            && !refusal.missing().isEmpty()
            && attendance.hasWaitedOut(refusal.missing()));
  }

  private PlanOutcome attempt(Cut cut, Optional<Issue> first, double pinSeconds) {
    try {
      if (cut.inArea().drops() == 0) {
        if (!cut.missing().isEmpty()) {
          return unavailable(cut.missing());
        }
        return new PlanOutcome.Unanswerable(
            "within and exclude leave out all %s drops; a GeoJSON position is [longitude, latitude]"
                .formatted(cut.coverage().drops()));
      }
      if (!searches()) {
        return issueUnsearched(cut, first);
      }
      if (!searched) {
        approach.search(cut, pinSeconds);
        searched = true;
      }
      return inTurn(this::issueOnNewCut);
    } catch (RuntimeException failure) {
      // A search's threads wrap what they throw.
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof UnreachableException unreachable) {
          attendance.noteSilent(unreachable.partitions);
          return new PlanOutcome.Unavailable(
              ("partitions %s are unavailable, or could not do this question's work in time. See"
                      + " 'depot status', or allow more seconds")
                  .formatted(unreachable.partitions),
              unreachable.partitions);
        }
        if (cause instanceof PlanStrategy.UnanswerableException) {
          return new PlanOutcome.Unanswerable(String.valueOf(cause.getMessage()));
        }
      }
      throw failure;
    }
  }

  private boolean searches() {
    return question.seconds() > 0 && question.kind() != Question.Kind.SCORE && !question.oneRound();
  }

  /// With no search to wait for, the first cut serves as the final one, and is audited before the
  /// turn. Only if it has aged or been overtaken by then is there a second.
  private PlanOutcome issueUnsearched(Cut cut, Optional<Issue> first) {
    SiteEvaluation assessed = assess(cut);
    stopwatch.charge("issue");
    return inTurn(turn ->
        first
            .map(issue -> publish(turn, issue, cut, assessed))
            .filter(PlanOutcome.Issued.class::isInstance)
            .orElseGet(() -> issueOnNewCut(turn)));
  }

  private PlanOutcome inTurn(Function<PlanPublisher.Turn, PlanOutcome> issuing) {
    try (PlanPublisher.Turn turn = planner.publisher().awaitTurn(limit.allowAll()).orElse(null)) {
      if (turn == null) {
        return NO_TURN;
      }
      stopwatch.charge("queue");
      return issuing.apply(turn);
    }
  }

  private PlanOutcome issueOnNewCut(PlanPublisher.Turn turn) {
    Issue issue = beginIssue(limit.allowAll()).orElse(null);
    if (issue == null) {
      return NO_TURN;
    }
    Cut cut = attendance.pin();
    if (!attendance.suffices(cut)) {
      return unavailable(cut.missing());
    }
    SiteEvaluation assessed = assess(cut);
    stopwatch.charge("issue");
    return publish(turn, issue, cut, assessed);
  }

  private Optional<Issue> beginIssue(Deadline timeout) {
    return planner
        .publisher()
        .beginCut(planner.calendar(), timeout)
        .map(at -> new Issue(at, limit.deadline().fromNow(FRESH_SECONDS)));
  }

  private PlanOutcome publish(
      PlanPublisher.Turn turn, Issue issue, Cut cut, SiteEvaluation assessed) {
    if (issue.fresh().passed()) {
      return unpublished("the final audit keeps taking over %s s".formatted(FRESH_SECONDS));
    }
    return turn.publish(plan(issue.at(), cut, assessed))
        .<PlanOutcome>map(PlanOutcome.Issued::new)
        .orElse(
            unpublished(
                "the plan was not published: it could not be saved and listed within 5 s of its"
                    + " cut. See 'depot status', and ask again"));
  }

  /// A cut that has not moved since the last attempt needs no second audit.
  private SiteEvaluation assess(Cut cut) {
    if (assessment == null || !assessment.coverage().entries().equals(cut.coverage().entries())) {
      assessment = approach.assess(cut);
    }
    return assessment;
  }

  private Plan plan(Instant issuedAt, Cut cut, SiteEvaluation assessed) {
    var plan =
        new Plan(
            0,
            issuedAt,
            question,
            assessed.inArea().withOpenLoads(cut.coverage().openLoads()),
            cut.missing(),
            assessed.sites(),
            assessed.radius(),
            assessed.certificate(),
            assessed.service(),
            earlier == null ? null : assessed.movementFrom(earlier),
            stopwatch.steps(),
            assessed.leftOut(),
            assessed.leastSites());
    if (!keepsItsPromises(plan)) {
      throw new IllegalStateException(
          "%s sites for k = %s, with radius %s and bound %s"
              .formatted(plan.sites().size(), question.k(), plan.radius(), plan.lowerBound()));
    }
    return plan;
  }

  private boolean keepsItsPromises(Plan plan) {
    int added = plan.sites().size() - plan.fixedSites();
    return switch (question.kind()) {
      case PLAN ->
          plan.factor() <= question.guaranteedFactor()
              && plan.lowerBound() <= plan.radius()
              && added <= question.k();
      case FEWEST -> plan.radius() <= question.radius() * (1 + 1e-6) && plan.leastSites() <= added;
      case SCORE -> added == 0;
    };
  }

  private static PlanOutcome unavailable(List<Integer> missing) {
    return new PlanOutcome.Unavailable("partitions %s are unavailable".formatted(missing), missing);
  }

  private static PlanOutcome unpublished(String reason) {
    return new PlanOutcome.Unavailable(reason, List.of());
  }
}
