package depot.cluster.jobs;

import depot.cluster.tree.Reach;
import depot.cut.RefusalDeadline;
import depot.plan.Question;
import depot.search.Deadline;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The one loop in which a planner tries a question again. What the next attempt keeps depends on
/// why the last gave no plan:
///
/// - A partition failed, or the plan was not published: it keeps everything, and only pins again.
/// - The earlier plan was found late: it keeps its slot, and searches again from that plan.
/// - Another plan took its slot: it queues, and starts over with the time that it has left.
/// - The planner is cut off from the data: it gives up its slot and keeps its draft, as does the
///   standby. The [PlanJobClient] moves the request, or else the job waits for the data.
final class AttemptLoop {
  private static final Logger log = LoggerFactory.getLogger(AttemptLoop.class);
  private static final double QUEUEING_SECONDS_PAST_DEADLINE = 5;
  private static final Duration CUT_OFF_POLL_PAUSE = Duration.ofMillis(50);

  /// A plan that starts late, after a wait for a slot, still gets this share of its seconds, up to
  /// the limit below: a slightly later plan is better than one with no search.
  private static final double LATE_START_SHARE = 0.75;

  private static final double MAX_LATE_START_SECONDS = 1.5;

  /// A planner that takes over a draft gets this much longer, for the time that the takeover lost.
  /// With the last steps of a plan, that is under 1.5 s late.
  private static final double TAKEOVER_CREDIT_SECONDS = 0.75;

  /// What the loops of one planner share.
  ///
  /// @param closed whether the node is shutting down
  record Context(
      PlannerClient planners,
      Standby standby,
      HelpServer help,
      boolean plannersHaveOwnCores,
      PlannerCapacity capacity,
      PlanJobServer.Work work,
      BooleanSupplier closed) {}

  private final Context context;
  private final String node;
  private final PlanJobServer.Job job;
  private final Question question;
  private final Standby.Key key;

  /// The drafts of a turn that ended because the planner was cut off.
  private Map<Standby.Key, Standby.Inheritance> keptDrafts = Map.of();

  private boolean mayHavePlan;

  AttemptLoop(Context context, PlanJobServer.Job job, Question question, Standby.Key key) {
    this.context = context;
    this.node = context.planners().topology().self().id();
    this.job = job;
    this.question = question;
    this.key = key;
  }

  /// Returns a final state.
  RequestState run() throws InterruptedException {
    RequestState end = attemptUntilFinal();
    if (end instanceof RequestState.Unavailable(String reason, List<Integer> missing, _)
        && !missing.isEmpty()
        && context.planners().hearsNobody()) {
      end =
          new RequestState.Unavailable(
              "%s. Planner %s hears no other node: either they are all down, or it is cut off and those partitions may be healthy. Ask another node"
                  .formatted(reason, node),
              missing);
    }
    return end.withDoubt(mayHavePlan);
  }

  private RequestState attemptUntilFinal() throws InterruptedException {
    Turn turn = null;
    try {
      while (true) {
        if (turn == null) {
          Reach reach = awaitReach();
          if (reach.isCutOff()) {
            return refusal(reach);
          }
          turn = awaitTurn().orElse(null);
          if (turn == null) {
            return new RequestState.Busy(
                node
                    + " was busy with other plans for all of this one's time. See GET /v1/requests");
          }
        }
        RequestState end = turn.attempt().orElse(null);
        mayHavePlan |= end != null && end.mayHavePlan();
        if (end instanceof RequestState.Published || (end != null && !turn.isInterrupted())) {
          return end;
        }
        if (end != null) {
          log.info(
              "Request {} {}, and is queued again",
              job.request,
              turn.cutOff ? "lacks partitions that this planner cannot reach" : "was pre-empted");
          turn.close();
          turn = null;
          job.threads = 0;
          job.status.post(new RequestState.Working(node, null));
        }
      }
    } finally {
      if (turn != null) {
        turn.close();
      }
    }
  }

  private Reach reach() {
    Reach all = context.work().reach();
    // A search asks this often.
    return all.isCutOff() ? all.within(question.scope()::includes) : all;
  }

  /// Waits while the planner is cut off from the question's partitions, until its refusal is due.
  private Reach awaitReach() throws InterruptedException {
    RefusalDeadline limit = RefusalDeadline.of(job.deadline, question.seconds());
    Reach reach = reach();
    for (; reach.isCutOff() && !limit.passed(); reach = reach()) {
      Thread.sleep(CUT_OFF_POLL_PAUSE);
    }
    return reach;
  }

  private RequestState refusal(Reach reach) {
    String alsoDown =
        reach.down().isEmpty() ? "" : ". Partitions %s are unavailable too".formatted(reach.down());
    return new RequestState.Unavailable(
        "%s%s. No other planner took the question: see 'depot status'"
            .formatted(reach.complaint(node), alsoDown),
        reach.down());
  }

  private Optional<Turn> awaitTurn() throws InterruptedException {
    if (!job.isOpen()) {
      return Optional.empty();
    }
    Deadline timeout = job.deadline.extendedBy(QUEUEING_SECONDS_PAST_DEADLINE);
    return context
        .capacity()
        .await(question, job.requester, job.queuesAhead, job.deadline, timeout)
        .map(Turn::new);
  }

  /// The attempts that are made in one slot.
  private final class Turn {
    private final PlannerCapacity.Slot slot;
    private final Deadline deadline;
    private final DraftSender drafts;
    private final Optional<HelpClient> helpers;
    private PlanJobServer.@Nullable Attempts attempts;
    private volatile boolean cutOff;

    Turn(PlannerCapacity.Slot slot) {
      this.slot = slot;
      job.threads = slot.threads();
      var taken = new HashMap<>(keptDrafts);
      taken.putAll(context.standby().takeAll(key, question));
      Optional<Standby.Inheritance> inherited =
          taken.values().stream().min(Comparator.comparingDouble(Standby.Inheritance::secondsLeft));
      inherited.ifPresent(_ -> log.info("Request {} goes on from an earlier draft", job.request));
      deadline =
          context.help().has(job.request)
              ? job.deadline
              : searchDeadline(job.deadline, question, inherited);
      helpers =
          question.seconds() > PlannerCapacity.LONG_SECONDS && job.largeBytes == 0
              ? Optional.of(
                  new HelpClient(
                      context.planners(),
                      context.help(),
                      context.plannersHaveOwnCores(),
                      job.request,
                      question.threads()))
              : Optional.empty();
      // A successor must not be told that no time is left, only because the work stops here.
      var uncancelled =
          new Deadline(deadline.clock(), deadline.startNanos(), deadline.endNanos(), () -> false);
      drafts =
          DraftSender.start(context.planners(), key, uncancelled, taken, helpers.map(it -> it));
    }

    Optional<RequestState> attempt() {
      if (attempts == null) {
        attempts =
            context
                .work()
                .begin(
                    job.request,
                    job.requester,
                    question.withThreads(slot.threads()),
                    deadline.orWhen(this::isInterrupted),
                    slot.heapBytes(),
                    progress -> job.status.post(new RequestState.Working(node, progress)),
                    drafts);
      }
      return attempts.next();
    }

    /// Once true it stays so, since it cancels the work.
    boolean isInterrupted() {
      if (!cutOff && reach().isCutOff()) {
        cutOff = true;
      }
      return cutOff || slot.isPreempted();
    }

    void close() {
      try (slot;
          var _ = attempts) {
        keptDrafts = cutOff ? drafts.latest() : Map.of();
        boolean needsSuccessor =
            cutOff || context.work().reach().isImpaired() || context.closed().getAsBoolean();
        drafts.stop(needsSuccessor);
        helpers.ifPresent(it -> it.stop(needsSuccessor));
      }
    }
  }

  /// A planner with another's draft counts from the time that the other had left, even if the
  /// client has asked again and the request seems new.
  private static Deadline searchDeadline(
      Deadline asked, Question question, Optional<Standby.Inheritance> inherited) {
    if (inherited.isPresent()) {
      double left = inherited.get().secondsLeft() + TAKEOVER_CREDIT_SECONDS;
      return endingIn(
          asked, Math.min(left, asked.extendedBy(TAKEOVER_CREDIT_SECONDS).secondsLeft()));
    }
    double minSeconds = Math.min(LATE_START_SHARE * question.seconds(), MAX_LATE_START_SECONDS);
    return asked.secondsLeft() >= minSeconds ? asked : endingIn(asked, minSeconds);
  }

  private static Deadline endingIn(Deadline deadline, double seconds) {
    long endNanos = deadline.fromNow(seconds).endNanos();
    return new Deadline(deadline.clock(), deadline.startNanos(), endNanos, deadline.cancelled());
  }
}
