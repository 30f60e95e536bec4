package depot.cluster.jobs;

import depot.cluster.archive.PlanHeader;
import depot.cluster.archive.PlanListing;
import depot.cut.Cut;
import depot.cut.FineCellCache;
import depot.cut.NetCache;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.DraftHandover;
import depot.planner.PlanAttempts;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.planner.SummaryForecast;
import depot.query.DropSource;
import depot.query.PartitionSummary;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps an idle planner ready for the next question. It *rehearses*: it plans for the real drops
/// and publishes nothing, which fetches the summaries and compiles the code on every node. Later it
/// only brings the summaries up to date, and runs the [BackgroundSearch]. See
/// journal/decisions/no-cold-plans.md.
///
/// It rests while little changes, waits for the end of a backfill and for its
/// [turn][BackgroundTurns], backs off when the data nodes are slow, and stops for any question.
/// During a backfill it only sends a [SummaryForecast].
///
/// One thread calls [#step] repeatedly.
public final class BackgroundPlanner {
  private static final Logger log = LoggerFactory.getLogger(BackgroundPlanner.class);

  /// With fewer, a plan fetches its summaries in a moment.
  static final long MIN_DROPS = 5_000_000;

  /// Drops that grow by this share each second are a backfill, which would outdate any summary.
  private static final double BACKFILL_GROWTH_PER_SECOND = 0.002;

  /// Half of the growth that a plan's own search tolerates in a fine net.
  private static final double GROWTH_TO_REFRESH = 1.0005;

  /// More drops may suit other summaries, and other methods.
  private static final double GROWTH_TO_REHEARSE = 1.2;

  /// Under heavy traffic, upkeep rests this many times as long as it has worked.
  private static final int REST_TO_WORK_RATIO = 20;

  private static final double MAX_REST_SECONDS = 900;

  /// With this many a planner can help others. Further ones wait until every planner has had these.
  private static final int URGENT_REHEARSALS = 2;

  /// Those that were interrupted count by their time.
  private static final int MAX_REHEARSALS = 6;

  /// A rehearsal that fetched no more than this had the summaries that it wanted.
  private static final long SETTLED_SUMMARY_BYTES = 2 << 20;

  /// One that gains no more than this over the last ran on compiled code.
  private static final double SETTLED_FACTOR_GAIN = 0.005;

  /// A node that has just started leaves its replicas to recover for the length of this many
  /// rehearsals.
  private static final int START_DELAY_REHEARSALS = 3;

  /// A shard that has not grown for the length of this many rehearsals is finished.
  private static final int FINISHED_AFTER_REHEARSALS = 3;

  /// After work that a partition did not answer, all planners rest for the length of a rehearsal,
  /// and twice as long after each further failure, up to this many.
  private static final int MAX_BACKOFF_REHEARSALS = 16;

  /// During a backfill, surveys pause for this many times as long as they take.
  private static final int PAUSE_TO_SURVEY_RATIO = 20;

  private static final PlanOutcome FAILED_ATTEMPT =
      new PlanOutcome.Unavailable("the first attempt gave no plan", List.of());

  /// One that has failed counts as this share of one.
  private static final double FAILED_REHEARSAL_SHARE = 0.25;

  private static final double BRIEF_REHEARSAL_SHARE = 0.1;
  private static final int TYPICAL_SITES = 2_000;
  private static final double TYPICAL_COVER = 0.99;
  private static final String TYPICAL_CAPACITY = "2x";
  private static final int MAX_THREADS = 8;

  /// Surveys also keep the connections to the leaders open.
  private static final double MAX_SURVEY_AGE_SECONDS = 15;

  private static final double PIN_TIMEOUT_SECONDS = 8;
  private static final double QUERY_TIMEOUT_SECONDS = 5;
  private static final double REFRESH_TIMEOUT_SECONDS = 300;

  /// @param minDrops with fewer, nothing is prepared
  /// @param seconds of one rehearsal
  record Sizes(long minDrops, double seconds, int cores, long heapBytes) {
    static Sizes of(PlannerCapacity capacity) {
      return new Sizes(
          MIN_DROPS, Question.DEFAULT_SECONDS, capacity.cores(), capacity.longSlotBytes());
    }
  }

  /// @param answered whole partitions
  record Survey(Coverage answered, int silentPartitions) {}

  /// What it needs of the cluster.
  interface Cluster {
    /// The partitions' versions, with no pin.
    Survey survey();

    /// Each turn prefers other replicas, so that those which would take over are ready too.
    DropSource drops(int turn);

    /// See [BackgroundTurns#take].
    boolean takeTurn(boolean queues);

    /// See [BackgroundTurns#end].
    void endTurn(double restSeconds, boolean keepsPlace);

    /// The plan that was published last, of any question.
    Optional<PlanListing> newestPlan() throws IOException;

    /// The published plan from which a question would start.
    Optional<Plan> earlier(Question question) throws IOException;

    /// Returns once a question that is open now has been seen.
    ///
    /// @param overdue other planners' short what-ifs then do not count
    Watch watch(boolean overdue) throws InterruptedException;
  }

  /// Looks out for questions until it is closed.
  interface Watch extends AutoCloseable {
    /// Once true it stays so.
    boolean sawQuestion();

    @Override
    default void close() {}
  }

  private interface Task {
    void run(BooleanSupplier stop) throws IOException;
  }

  private final Cluster cluster;
  private final PlannerMemory memory;
  private final Sizes sizes;
  private final LongSupplier nanoClock;
  private final BackgroundSearch search;
  private final BackfillProgress backfill;

  private volatile Supplier<Optional<Question>> schedule = Optional::empty;
  private volatile boolean closed;

  private @Nullable Coverage surveyed;
  private Deadline nextSurvey;

  /// Whether the last step met a question, or another planner's turn.
  private boolean yielded;

  /// How many tasks in a row have failed.
  private int failures;

  /// Whether the task under way has, and by how long its plans were late.
  private boolean failed;

  private double lateSeconds;

  private Coverage refreshed = Coverage.NONE;
  private Deadline rest;
  private boolean dropsWereRemoved;
  private long purgesSeen;

  /// How many drops there were when the latest rehearsals began.
  private long rehearsedDrops;

  /// How many kinds of summary those left.
  private int rehearsedKinds;

  private double rehearsals;
  private double rehearsedFactor;
  private boolean settled = true;
  private boolean hasRehearsedRules;
  private int turn;

  private Optional<Question> expected = Optional.empty();
  private long newestPlanId;

  /// From when questions first kept the work that is due from ending, until it is overdue.
  private Optional<Deadline> postponed = Optional.empty();

  BackgroundPlanner(Cluster cluster, PlannerMemory memory, Sizes sizes, LongSupplier nanoClock) {
    this.cluster = cluster;
    this.memory = memory;
    this.sizes = sizes;
    this.nanoClock = nanoClock;
    this.nextSurvey = Deadline.after(0, nanoClock);
    this.rest = nextSurvey;
    this.search = new BackgroundSearch(memory, sizes.seconds());
    this.backfill =
        new BackfillProgress(
            nextSurvey, FINISHED_AFTER_REHEARSALS * sizes.seconds(), sizes.minDrops());
  }

  /// Prepares for a schedule's question from now on.
  ///
  /// @param next gives the question that it will ask next
  public void expect(Supplier<Question> next) {
    schedule = () -> Optional.of(next.get());
  }

  /// Ends the work that is under way.
  public void close() {
    closed = true;
  }

  /// Does one piece of work, if any is due.
  public void step() throws InterruptedException {
    if (!nextSurvey.passed()) {
      return;
    }
    // A survey calls every partition's leader, which would slow the question that the work waits
    // for.
    boolean known = yielded && nextSurvey.secondsElapsed() < MAX_SURVEY_AGE_SECONDS;
    yielded = false;
    Coverage now = known ? surveyed : surveyIfCalm().orElse(null);
    if (now == null) {
      return;
    }
    Optional<Question> next = schedule.get();
    if (!next.equals(expected)
        || (now.drops() > GROWTH_TO_REHEARSE * rehearsedDrops && rest.passed())) {
      expected = next;
      next.ifPresent(question -> memory.keepAlso(question.scope()));
      rehearseAgain(now);
    }
    try {
      Question warm = expected.filter(Question::startsWarm).orElse(null);
      if (!settled) {
        work(rehearsals < URGENT_REHEARSALS, this::rehearse);
      } else if (isRefreshDue(now)) {
        work(true, this::refresh);
      } else if (!hasRehearsedRules && now.drops() >= FineCellCache.MIN_DROPS_TO_PREPARE) {
        work(true, this::rehearseRules);
      } else if (warm != null && isSearchDue(warm)) {
        work(false, stop -> search(warm, stop));
      } else {
        postponed = Optional.empty();
      }
    } catch (IOException e) {
      log.debug("Background work waits for the catalog: {}", e.getMessage());
    }
  }

  private boolean isSearchDue(Question question) throws IOException {
    long newest = cluster.newestPlan().map(PlanListing::id).orElse(0L);
    if (newest != newestPlanId
        && memory
            .preparedFor(question, cluster.earlier(question).orElse(null))
            .filter(draft -> draft.sites().isEmpty())
            .isPresent()) {
      search.wake();
    }
    newestPlanId = newest;
    return !search.isResting();
  }

  private void search(Question question, BooleanSupplier stop) throws IOException {
    long purges = memory.purges();
    search.runRound(
        question,
        cluster.earlier(question).orElse(null),
        purges,
        stop,
        (asked, earlier, drafts) -> plan(asked, earlier, drafts, cluster.drops(turn++), stop));
  }

  /// Empty while the drops are few, some are out of reach, or a backfill is under way.
  private Optional<Coverage> surveyIfCalm() throws InterruptedException {
    double seconds = nextSurvey.secondsElapsed();
    Survey survey = cluster.survey();
    Optional<Coverage> calm = ifCalm(survey, seconds);
    BackfillProgress.Finished finished = backfill.after(survey).orElse(null);
    if (calm.isEmpty() && finished != null) {
      forecast(finished);
    }
    return calm;
  }

  /// It takes no turn, since it costs the data nodes only a coarse net.
  private void forecast(BackfillProgress.Finished finished) throws InterruptedException {
    try (Watch watch = cluster.watch(false)) {
      if (watch.sawQuestion()) {
        return;
      }
      List<PartitionSummary.Kind> kinds =
          SummaryForecast.announce(
              likelyQuestion(schedule.get()),
              cluster.drops(0),
              finished.shards(),
              finished.partitionShare(),
              memory.summaries(),
              sizes.heapBytes(),
              Deadline.after(REFRESH_TIMEOUT_SECONDS, nanoClock)
                  .orWhen(() -> closed || watch.sawQuestion()));
      backfill.noteHandled(finished);
      log.info(
          "The backfill has finished shards with {} drops. Their nodes make {}",
          finished.shards().drops(),
          kinds);
    } catch (IOException | Cut.UnreachableException | CancellationException e) {
      log.debug("No forecast for the data nodes: {}", e.getMessage());
    }
  }

  /// Also sets the time of the next survey.
  ///
  /// @param seconds from the last survey to the start of this one
  private Optional<Coverage> ifCalm(Survey survey, double seconds) {
    Coverage before = surveyed;
    Coverage now = survey.answered();
    double took = nextSurvey.secondsElapsed() - seconds;
    if (survey.silentPartitions() > 0) {
      // A backfill may have kept the answer from coming in time.
      nextSurvey =
          nextSurvey.endingAfter(
              seconds + Math.min(seconds, Timing.Planning.IDLE_SURVEY_DELAY.toMillis() / 1e3));
      return Optional.empty();
    }
    nextSurvey = after(Timing.Planning.IDLE_SURVEY_DELAY);
    surveyed = now;
    if (now.drops() < sizes.minDrops()) {
      return Optional.empty();
    }
    dropsWereRemoved |= before != null && showsRemoval(now, before);
    if (before == null) {
      // This node has just joined, or is back: its replicas' recovery goes first.
      nextSurvey = nextSurvey.endingAfter(START_DELAY_REHEARSALS * sizes.seconds());
      return Optional.empty();
    } else if (now.drops() > before.drops() * (1 + BACKFILL_GROWTH_PER_SECOND * seconds)) {
      nextSurvey =
          nextSurvey.endingAfter(
              Math.clamp(
                  PAUSE_TO_SURVEY_RATIO * took,
                  Timing.Planning.BUSY_SURVEY_DELAY.toMillis() / 1e3,
                  Timing.Planning.IDLE_SURVEY_DELAY.toMillis() / 1e3));
      return Optional.empty();
    }
    return Optional.of(now);
  }

  /// Each batch adds a version and at least one drop.
  private static boolean showsRemoval(Coverage now, Coverage before) {
    return now.entries().stream()
        .anyMatch(entry ->
            before
                .entryOf(entry.shard())
                .filter(old -> entry.drops() - old.drops() < entry.version() - old.version())
                .isPresent());
  }

  private boolean isRefreshDue(Coverage now) {
    if (dropsWereRemoved || memory.purges() != purgesSeen) {
      return true;
    }
    boolean old = rest.secondsElapsed() >= Timing.Planning.MAX_SUMMARY_AGE.toMillis() / 1e3;
    return rest.passed()
        && (now.drops() > GROWTH_TO_REFRESH * refreshed.drops()
            || (old && !now.entries().equals(refreshed.entries())));
  }

  private void rehearseAgain(Coverage now) {
    rehearsedDrops = now.drops();
    rehearsals = 0;
    hasRehearsedRules = false;
    rehearsedFactor = Double.POSITIVE_INFINITY;
    settled = false;
    search.wake();
  }

  /// @param queues false for work that can wait for every other planner's
  private void work(boolean queues, Task task) throws IOException, InterruptedException {
    if (!cluster.takeTurn(queues)) {
      yielded = true;
      nextSurvey = nextSurvey.endingAfter(Timing.Planning.BUSY_SURVEY_DELAY.toMillis() / 1e3);
      return;
    }
    failed = false;
    lateSeconds = 0;
    double restSeconds = 0;
    try {
      workUntilQuestion(task);
      failures = failed ? failures + 1 : 0;
      restSeconds =
          failed
              ? Math.min(Math.scalb(1.0, failures - 1), MAX_BACKOFF_REHEARSALS) * sizes.seconds()
              : Math.min(lateSeconds, sizes.seconds());
    } finally {
      cluster.endTurn(restSeconds, queues && !failed && rehearsals < URGENT_REHEARSALS);
    }
    if (failed) {
      log.info("Background work has failed, and rests for {} s", restSeconds);
    }
    if (restSeconds > 0) {
      nextSurvey = nextSurvey.endingAfter(nextSurvey.secondsElapsed() + restSeconds);
    }
  }

  private void workUntilQuestion(Task task) throws IOException, InterruptedException {
    long purges = memory.purges();
    try (Watch watch = cluster.watch(postponed.filter(Deadline::passed).isPresent())) {
      if (!watch.sawQuestion()) {
        Deadline begun = Deadline.after(0, nanoClock);
        task.run(() -> closed || watch.sawQuestion() || memory.purges() != purges);
        rest =
            begun.fromNow(Math.min(MAX_REST_SECONDS, REST_TO_WORK_RATIO * begun.secondsElapsed()));
      }
      yielded = watch.sawQuestion();
      if (yielded && postponed.isEmpty()) {
        postponed = Optional.of(after(Timing.Planning.MAX_YIELDING_TO_WHAT_IFS));
      }
    }
    nextSurvey = nextSurvey.endingAfter(Timing.Planning.BUSY_SURVEY_DELAY.toMillis() / 1e3);
  }

  /// A plain one that needs the same summaries as the scheduled question, or else as the last plan.
  private Question likelyQuestion(Optional<Question> scheduled) throws IOException {
    Question next = scheduled.filter(it -> it.kind() == Question.Kind.PLAN).orElse(null);
    if (next != null) {
      return Question.sites(next.k())
          .withScope(next.scope())
          .withFixed(next.fixed())
          .withSiting(next.siting());
    }
    return Question.sites(
        cluster
            .newestPlan()
            .map(PlanListing::header)
            .filter(header -> header.kind() == Question.Kind.PLAN)
            .map(PlanHeader::k)
            .orElse(TYPICAL_SITES));
  }

  private void rehearse(BooleanSupplier stop) throws IOException {
    Question likely = likelyQuestion(expected);
    DropSource drops = cluster.drops(turn++);
    Deadline full = Deadline.after(sizes.seconds(), nanoClock);
    DoubleFunction<PlanOutcome> planFor =
        share ->
            plan(
                likely.withSeconds(share * sizes.seconds()), null, DraftHandover.NONE, drops, stop);
    PlanOutcome outcome;
    try {
      outcome = planFor.apply(0);
      outcome = failed ? outcome : planFor.apply(1);
      // The first seldom gets as far as the finest summaries, and those matter most.
      if (rehearsals > 0 && !failed) {
        var _ = planFor.apply(BRIEF_REHEARSAL_SHARE);
      }
    } finally {
      rehearsals += failed ? FAILED_REHEARSAL_SHARE : stop.getAsBoolean() ? full.fraction() : 1;
      settled = rehearsals >= MAX_REHEARSALS;
    }
    if (outcome instanceof PlanOutcome.Issued(Plan plan)
        && !stop.getAsBoolean()
        && searched(plan)) {
      settled |=
          rehearsedFactor - plan.factor() <= SETTLED_FACTOR_GAIN
              && drops.summaryBytesMoved() <= SETTLED_SUMMARY_BYTES;
      rehearsedFactor = plan.factor();
    }
    rehearsedKinds = memory.summaries().kinds();
    if (settled) {
      log.info("Ready for a plan of {} sites", likely.k());
    }
  }

  /// Fetches the cells for covers and capacities, compiles their code, and times their last steps.
  /// The plan is tried only once, since few clusters are asked for those.
  private void rehearseRules(BooleanSupplier stop) throws IOException {
    refresh(stop);
    hasRehearsedRules = !failed && !stop.getAsBoolean();
    if (!hasRehearsedRules || !memory.summaries().fineCells().arePrepared()) {
      return;
    }
    Question both =
        Question.of(likelyQuestion(expected).k(), sizes.seconds())
            .withCover(TYPICAL_COVER)
            .withCapacity(TYPICAL_CAPACITY);
    if (plan(both, null, DraftHandover.NONE, cluster.drops(turn++), stop)
        instanceof PlanOutcome.Issued) {
      log.info("Ready for a cover or a capacity");
    }
  }

  /// Slow pins and audits may have left it no time.
  private static boolean searched(Plan plan) {
    return plan.steps().stream().anyMatch(step -> step.name().equals("search"));
  }

  private PlanOutcome plan(
      Question question,
      @Nullable Plan earlier,
      DraftHandover drafts,
      DropSource drops,
      BooleanSupplier stop) {
    var planner =
        new Planner(
            drops,
            PlanPublisher.ALONE,
            memory.summaries(),
            sizes.heapBytes(),
            InstantSource.system(),
            turn);
    Deadline deadline = Deadline.after(question.seconds(), nanoClock).orWhen(stop);
    // A second attempt would only add to the load that has made the first fail.
    PlanAttempts attempts =
        planner.begin(
            question.withThreads(Math.min(MAX_THREADS, sizes.cores())),
            deadline,
            earlier,
            _ -> {},
            drafts);
    PlanOutcome outcome = attempts.next().orElse(FAILED_ATTEMPT);
    if (!stop.getAsBoolean()) {
      failed |= outcome instanceof PlanOutcome.Unavailable;
      lateSeconds +=
          question.seconds() == 0 ? 0 : Math.max(0, deadline.secondsElapsed() - question.seconds());
    }
    if (failed || question.seconds() >= sizes.seconds()) {
      log.info("Timeline of a background plan: {}", attempts.timeline());
    }
    if (outcome instanceof PlanOutcome.Issued(Plan plan) && question.seconds() >= sizes.seconds()) {
      log.info("A background plan of {} s reached factor {}", question.seconds(), plan.factor());
    }
    return outcome;
  }

  private void refresh(BooleanSupplier stop) {
    long purges = memory.purges();
    DropSource drops = cluster.drops(turn++);
    Deadline limit = Deadline.after(REFRESH_TIMEOUT_SECONDS, nanoClock).orWhen(stop);
    var cut =
        new Cut(drops, drops.pin(limit.fromNow(PIN_TIMEOUT_SECONDS)), limit, QUERY_TIMEOUT_SECONDS);
    NetCache summaries = memory.summaries();
    if (cut.missing().isEmpty() && summaries.bringUpTo(cut, sizes.heapBytes())) {
      refreshed = cut.coverage();
      dropsWereRemoved = false;
      purgesSeen = purges;
      search.wake();
      if (summaries.kinds() < rehearsedKinds) {
        rehearseAgain(refreshed);
      }
    } else {
      failed = !stop.getAsBoolean();
    }
  }

  private Deadline after(Duration delay) {
    return Deadline.after(delay.toMillis() / 1e3, nanoClock);
  }
}
