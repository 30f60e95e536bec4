package depot.cluster.jobs;

import depot.cluster.archive.ArchivePublisher;
import depot.cluster.archive.CheckedDrops;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanHeader;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Positions;
import depot.cluster.archive.Requester;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PurgePoint;
import depot.cluster.rpc.Peers;
import depot.cluster.tree.AggregationTree;
import depot.cluster.tree.Reach;
import depot.cut.Cut;
import depot.cut.NetCache;
import depot.cut.RefusalDeadline;
import depot.formats.Gazetteer;
import depot.formats.PlanSize;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.plan.Scope;
import depot.planner.DraftHandover;
import depot.planner.HelpingPlanners;
import depot.planner.PlanAttempts;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.planner.SearchTask;
import depot.query.DropSource;
import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs the jobs that a [PlanJobServer] accepts: a [Planner] queries the drops through the tree,
/// starts from the archive's earlier plan, and publishes in the archive.
public final class PlanJobRunner implements PlanJobServer.Work {
  private static final Logger log = LoggerFactory.getLogger(PlanJobRunner.class);

  /// An ε so large that any first draft meets it, and needs no repair.
  private static final double DRY_RUN_EPSILON = 100;

  private static final long DRY_RUN_HEAP_BYTES = 128 << 20;

  private static final double MAX_PARTIAL_WAIT_SECONDS = 5;

  /// A purge forgets the summaries that it cannot confirm in this time.
  private static final double LOSS_CHECK_SECONDS = 1;

  private final PlannerMemory memory = new PlannerMemory();
  private final AtomicInteger planning = new AtomicInteger();
  private final Map<Requester, PlanHeader> lastPlans = new ConcurrentSkipListMap<>();
  private final AggregationTree tree;
  private final PlanArchive archive;
  private final InstantSource calendar;
  private List<PurgePoint> purgedUpTo = List.of();

  public PlanJobRunner(AggregationTree tree, PlanArchive archive, InstantSource calendar) {
    this.tree = tree;
    this.archive = archive;
    this.calendar = calendar;
  }

  /// Whether a question is being answered.
  public boolean isBusy() {
    return planning.get() > 0;
  }

  /// What keeps this runner ready between questions.
  public BackgroundPlanner background(Topology topology, Peers peers, PlannerCapacity capacity) {
    var planners = new PlannerClient(topology, peers);
    var turns = new BackgroundTurns(planners, System::nanoTime);
    turns.serve();
    return new BackgroundPlanner(
        new BackgroundCluster(tree, archive, planners, turns, this::isBusy),
        memory,
        BackgroundPlanner.Sizes.of(capacity),
        System::nanoTime);
  }

  /// Forgets all that it has kept from before some removals, or from before a loss.
  public synchronized void purge(List<PurgePoint> points) {
    memory.purge(points);
    // Once for each purge: a pin at every step would displace those of recent plans.
    if (!points.equals(purgedUpTo)) {
      DropSource drops = tree.drops();
      Deadline limit = Deadline.after(LOSS_CHECK_SECONDS, System::nanoTime);
      memory.forgetLostDrops(() -> new Cut(drops, drops.pin(limit), limit, LOSS_CHECK_SECONDS));
      purgedUpTo = points;
    }
  }

  /// The last plan of k sites that this planner has published for each kind of requester.
  public Map<Requester, PlanHeader> lastPlans() {
    return Collections.unmodifiableMap(lastPlans);
  }

  /// Makes a first plan for the real drops and reserves a place for an empty cut, but publishes
  /// nothing. That warms up the code on every node, and caches the scale of the drops.
  public PlanOutcome dryRun(int k, Deadline now) {
    ArchivePublisher publisher = archive.publisherFor("dry-run", Requester.USER);
    if (publisher.beginCut(calendar, now.fromNow(1)).isPresent()) {
      var _ = publisher.reserve(Coverage.NONE, now.fromNow(1));
      publisher.release();
    }
    var question = Question.of(k, 0).withEpsilon(DRY_RUN_EPSILON).withFresh(true);
    var scratch = new NetCache();
    PlanOutcome outcome =
        new Planner(tree.drops(), PlanPublisher.ALONE, scratch, DRY_RUN_HEAP_BYTES, calendar, 0)
            .answer(question, now, null, _ -> {});
    memory.summaries().rememberCellCountsOf(scratch);
    log.info(
        "A dry run of {} gave {}",
        question,
        outcome instanceof PlanOutcome.Issued ? "a plan" : outcome);
    return outcome;
  }

  /// Without summaries of many drops, it helps only if it has its zone's replicas to itself. It
  /// then fetches those that its focus needs, and so is ready for the next question too.
  @Override
  public HelpingPlanners.Ending help(PlanJobServer.Help help) {
    SearchTask task = help.task();
    Question question = task.question();
    NetCache summaries = memory.summaries();
    NetCache ofScope =
        question.scope().equals(Scope.EVERYTHING) ? summaries : summaries.within(question.scope());
    if (!help.isFirstInZone()
        && ofScope.kinds() == 0
        && task.cut().drops() >= BackgroundPlanner.MIN_DROPS) {
      return HelpingPlanners.Ending.GIVEN_UP;
    }
    log.info("Helping with request {}, for {}", help.request(), help.focus());
    planning.incrementAndGet();
    try {
      Plan earlier = task.earlierId() == 0 ? null : archive.earlier(question).orElse(null);
      return new Planner(
              tree.drops(AggregationTree.Priority.NORMAL, help.request()),
              PlanPublisher.ALONE,
              summaries,
              help.heapBytes(),
              calendar,
              help.seed())
          .help(
              task,
              help.focus(),
              help.deadline(),
              earlier,
              help.drafts().withPrepared(memory.preparedFor(question, earlier)),
              timeline ->
                  log.info("Timeline of help for request {}: {}", help.request(), timeline));
    } catch (IOException e) {
      log.info("No help for request {}: {}", help.request(), e.getMessage());
      return HelpingPlanners.Ending.GIVEN_UP;
    } finally {
      planning.decrementAndGet();
    }
  }

  @Override
  public Reach reach() {
    return tree.reach();
  }

  @Override
  public PlanJobServer.Attempts begin(
      String request,
      Requester requester,
      Question question,
      Deadline deadline,
      long heapBytes,
      Consumer<PlanProgress> progress,
      DraftHandover handover) {
    // A scheduled question has passed no route that checks this.
    Optional<String> tooLarge = PlanSize.objection(question);
    if (tooLarge.isPresent()) {
      return () -> Optional.of(new RequestState.Unanswerable(tooLarge.get()));
    }
    if (tree.drops().space() == Space.GEO) {
      // A plan names its sites' towns, and must not wait for them while its cut ages.
      Gazetteer.load();
    }
    ArchivePublisher publication =
        archive.publisherFor(
            request, requester, RefusalDeadline.of(deadline, question.seconds()).deadline());
    if (question.seconds() > PlannerCapacity.LONG_SECONDS) {
      publication.lastStepTimes().expectCommits();
    }
    Deadline open =
        deadline
            .orWhen(() -> publication.isClosed() || publication.finalRefusal().isPresent())
            .orWhen(() -> publication.foundPlan().isPresent());
    var start = new EarlierPlanLookup(archive, question, publication);
    var drops =
        new CheckedDrops(
            archive.records(tree),
            tree.drops(
                requester == Requester.USER
                    ? AggregationTree.Priority.NORMAL
                    : AggregationTree.Priority.SCHEDULED,
                request));
    publication.publishOnlyCutsOf(drops);
    var planner =
        new Planner(drops, start, memory.summaries(), heapBytes, calendar, request.hashCode());
    planning.incrementAndGet();
    // A planner that was down or cut off has not heard of a withdrawal.
    Duration delay = Timing.Planning.CLOSURE_CHECK_DELAY;
    var closureCheck =
        PeriodicTask.withFixedDelay(
            Threads.virtual("closure-check"), delay, delay, publication::checkIfClosed);
    return new PlanJobServer.Attempts() {
      private @Nullable PlanAttempts search;

      @Override
      public Optional<RequestState> next() {
        Optional<PlanOutcome> outcome = attempt();
        if (outcome.filter(drops::restartsAfter).isPresent() || start.mustRestart()) {
          search = null;
          return Optional.empty();
        }
        return outcome
            .map(drops::withTrueReason)
            .map(it -> stateOf(it, request, requester, question, deadline, publication));
      }

      private Optional<PlanOutcome> attempt() {
        if (search == null) {
          Deadline wait = waitForEarlierPlan(question, open);
          boolean known = start.find(wait.fromNow(0));
          if (!known && !wait.passed()) {
            // No pin has been tried yet that would show this planner to be cut off.
            tree.doubtReach();
            known = start.find(wait);
          }
          if (!known && limitsMoves(question)) {
            return Optional.of(new PlanOutcome.Unavailable(start.failure(), List.of()));
          }
          search =
              planner.begin(
                  question,
                  open.orWhen(start::mustRestart).orWhen(drops::mustRestart),
                  start.earlier(),
                  progress,
                  handover.withPrepared(memory.preparedFor(question, start.earlier())));
        }
        return search.next();
      }

      @Override
      public void close() {
        closureCheck.close();
        if (search != null) {
          log.info("Timeline of request {}: {}", request, search.timeline());
        }
        planning.decrementAndGet();
      }
    };
  }

  private RequestState stateOf(
      PlanOutcome outcome,
      String request,
      Requester requester,
      Question question,
      Deadline deadline,
      ArchivePublisher publication) {
    Optional<PlanListing> found = publication.foundPlan();
    if (found.isPresent() && !publication.isClosed() && !(outcome instanceof PlanOutcome.Issued)) {
      return new RequestState.Published(found.get(), true);
    }
    if (publication.finalRefusal().isPresent()) {
      outcome = publication.finalRefusal().get();
    } else if (publication.isClosed() && !(outcome instanceof PlanOutcome.Issued)) {
      log.info("Stopped work on request {}, which the catalog has closed", request);
      // The reason in any other note may be that of an earlier attempt.
      return archive
          .tryTrace(request, Timing.CLIENT_READ)
          .flatMap(RequestNotes::stateIn)
          .filter(RequestState.Withdrawn.class::isInstance)
          .orElse(
              new RequestState.Unavailable(
                  "the request was cancelled or refused meanwhile. Ask again", List.of()));
    }
    if (outcome instanceof PlanOutcome.Issued(Plan plan)) {
      log.info("Published plan {} for {}, with factor {}", plan.id(), question, plan.factor());
      if (question.kind() == Question.Kind.PLAN) {
        lastPlans.put(requester, publication.listing().orElseThrow().header());
      }
    } else if (deadline.cancelled().getAsBoolean()) {
      log.info("Stopped work on request {}", request);
    } else {
      log.warn("Refused {}: {}", question, Positions.omittedFrom(outcome.toString()));
    }
    return switch (outcome) {
      case PlanOutcome.Issued _ ->
          new RequestState.Published(
              publication.listing().orElseThrow(), publication.wasDuplicate());
      case PlanOutcome.Unavailable(String reason, List<Integer> missing) ->
          new RequestState.Unavailable(reason, missing).withDoubt(publication.isInDoubt());
      case PlanOutcome.Unanswerable(String reason) -> new RequestState.Unanswerable(reason);
    };
  }

  private static boolean limitsMoves(Question question) {
    return question.maxMoved() < question.k();
  }

  /// A limit on moves means nothing without the earlier plan. Any other search begins without it
  /// after half its seconds, or sooner if the plan may be partial.
  private static Deadline waitForEarlierPlan(Question question, Deadline deadline) {
    if (limitsMoves(question)) {
      return RefusalDeadline.of(deadline, question.seconds()).deadline();
    }
    double seconds = deadline.secondsLeft() / 2;
    return deadline.fromNow(
        question.allowPartial() ? Math.min(seconds, MAX_PARTIAL_WAIT_SECONDS) : seconds);
  }
}
