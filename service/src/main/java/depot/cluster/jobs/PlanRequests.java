package depot.cluster.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanChainReply;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Requester;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.Timeouts;
import depot.cut.RefusalDeadline;
import depot.plan.Question;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/// Requests for plans, on any node.
///
/// A request whose client waits for the plan lasts only as long as some client does.
///
/// An asynchronous request is noted in the catalog. Any node that is asked about it then follows it
/// too, so it outlives both its planner and the node that took it. A large question is not in the
/// note (see [PlanJob]), so another planner keeps a spare copy of it.
///
/// The nodes that follow it may have given it to different planners, of which one refuses and one
/// goes on. So a refusal is reported only once the catalog has closed the request to plans. Its
/// client may then ask again, while other nodes still follow the refused *attempt*. None of them
/// closes a later attempt, or shows it the earlier refusal.
///
/// A question has one deadline, its seconds plus ten. This node keeps it on its own timer, whatever
/// hangs. Planners learn it from every call, and the catalog takes no plan after it. For an
/// asynchronous request, the note has the moment of asking on the monotonic clock of the catalog's
/// leader, and every node that follows it counts from there.
public final class PlanRequests {
  /// A million packed candidates in four dimensions fit, and the limit on a call between nodes is a
  /// third more.
  public static final int MAX_QUESTION_BYTES = 46 << 20;

  /// The most that a question may have in the form in which it is sent to a planner.
  public static final int MAX_FORWARDED_BYTES = 60 << 20;

  /// The most bytes of large questions that a node follows, or a planner works on, at once.
  static final int MAX_LARGE_QUESTIONS_BYTES = 128 << 20;

  private static final Logger log = LoggerFactory.getLogger(PlanRequests.class);
  private static final String WARM_UP_REQUEST = "warm-up";
  private static final int MAX_FOLLOWED = 256;
  private static final RequestState FULL =
      new RequestState.Busy("this node has too many open requests; try again, or ask another node");

  /// The limit is counted in bytes, and even a small request counts as this many.
  private static final int MIN_CHARGED_BYTES = MAX_LARGE_QUESTIONS_BYTES / MAX_FOLLOWED;

  /// Users cannot take this from administrators. It holds the largest question.
  private static final int ADMINISTRATORS_RESERVE_BYTES = 64 << 20;

  /// For each kind of caller. With many more they all time out, and every replay goes to a planner.
  private static final int MAX_LOOKUPS = 64;

  /// Looking a request up in the catalog is optional, so it does not wait for an election.
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);

  /// The last of the promised time is for writing the reply.
  private static final double REPLY_SECONDS = 0.08;

  /// A waiting client is handed no plan whose cut is older: the five seconds within which the
  /// catalog takes a plan, and as many for its commit and its way here.
  private static final double MAX_HANDED_AGE_SECONDS = 10;

  private static final int FIRST_SCHEDULED_YEAR = 2020;

  private static final RequestState AGE_UNKNOWN =
      new RequestState.Unavailable(
          "the request lost its planner and the catalog's leader, and this node cannot tell how much"
              + " time it has left. Ask again",
          List.of());

  /// An asynchronous request that this node follows.
  private record Followed(JobStatus status, Deadline replyLimit) {}

  /// What another node needs in order to follow a request.
  ///
  /// @param askedAtMillis by a clock that may be wrong. It serves only earlier releases, and their
  ///   notes
  /// @param askedAt absent from a final note, and from that of an earlier release
  /// @param attempt see [#attemptOf]. Absent from the first attempt's note, and from a final one
  record Note(
      PlanJob question,
      long askedAtMillis,
      RequestState state,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LeaderTime askedAt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String attempt) {
    Note(PlanJob question, long askedAtMillis, RequestState state) {
      this(question, askedAtMillis, state, null, null);
    }

    Note(PlanJob question, long askedAtMillis, RequestState state, LeaderTime askedAt) {
      this(question, askedAtMillis, state, askedAt, null);
    }

    Note inAttempt(@Nullable String other) {
      return new Note(question, askedAtMillis, state, askedAt, other);
    }
  }

  /// A question as it reaches this node.
  ///
  /// @param repeatable the id may have been submitted before
  /// @param secondsElapsed since it arrived
  public record Submission(
      String id, boolean repeatable, Question question, Requester caller, double secondsElapsed) {
    public Submission(String id, boolean repeatable, Question question, Requester caller) {
      this(id, repeatable, question, caller, 0);
    }
  }

  /// @param replayed an earlier submission of the same id started the request
  public record SubmissionResult(RequestState state, boolean replayed) {}

  /// @param requests the highest priority first, and then the oldest
  /// @param unreachablePlanners their requests, if any, are missing from the list
  public record Overview(List<OpenRequest> requests, List<String> unreachablePlanners) {}

  /// What the catalog knew of a submission.
  ///
  /// @param noted the state in which its id was last seen
  /// @param note as the catalog had it then
  /// @param lookedUp whether the catalog was asked, and answered
  /// @param planner one that is working on it already, for another node
  private record Admission(
      Requester requester,
      Optional<RequestState> noted,
      Optional<String> note,
      boolean lookedUp,
      Optional<String> planner) {
    /// The final state of a request that must not be run again.
    Optional<SubmissionResult> replay() {
      return noted
          .filter(
              it -> it instanceof RequestState.Published || it instanceof RequestState.Withdrawn)
          .map(end -> new SubmissionResult(end, true));
    }

    /// Whether other nodes may be following it.
    boolean isWorking() {
      return noted.orElse(null) instanceof RequestState.Working;
    }
  }

  private final PlannerClient planners;
  private final PlanArchive archive;
  private final LongSupplier nanoClock;
  private final InstantSource calendar;
  private final Semaphore capacityBytes = new Semaphore(MAX_LARGE_QUESTIONS_BYTES);
  private final Semaphore reserveBytes = new Semaphore(ADMINISTRATORS_RESERVE_BYTES);
  private final Map<Requester, Semaphore> lookups = new ConcurrentHashMap<>();
  private final Map<String, Followed> followed = new ConcurrentHashMap<>();

  public PlanRequests(
      Topology topology,
      Peers peers,
      PlanArchive archive,
      LongSupplier nanoClock,
      InstantSource calendar) {
    this.planners = new PlannerClient(topology, peers);
    this.archive = archive;
    this.nanoClock = nanoClock;
    this.calendar = calendar;
  }

  /// When a question must have been answered or refused.
  ///
  /// @param asked began when it arrived
  public static Deadline replyLimit(Deadline asked, double seconds) {
    double limit = seconds + RefusalDeadline.PROMISED_GRACE_SECONDS - REPLY_SECONDS;
    return asked.endingAfter(limit);
  }

  /// Waits for a final state, or until the client leaves or the [#replyLimit].
  ///
  /// @throws NotPermittedException if the caller may not use the question's name
  public SubmissionResult answer(Submission submission, BooleanSupplier clientDisconnected)
      throws InterruptedException, ArchiveUnavailableException {
    Deadline deadline = deadlineOf(submission);
    var status = new JobStatus(new RequestState.Working("", null));
    var left = new AtomicBoolean();
    try {
      return inTime(
              deadline,
              submission,
              () ->
                  answerWithCurrentPlan(
                      submission,
                      deadline,
                      status,
                      () -> left.get() || clientDisconnected.getAsBoolean()))
          .orElseGet(() -> new SubmissionResult(PlanJobClient.overdue(status.read()), false));
    } finally {
      left.set(true);
    }
  }

  private Deadline deadlineOf(Submission submission) {
    return Deadline.after(submission.question().seconds(), nanoClock)
        .begunAgo(submission.secondsElapsed());
  }

  private static Optional<SubmissionResult> inTime(
      Deadline deadline, Submission submission, Callable<SubmissionResult> work)
      throws InterruptedException, ArchiveUnavailableException {
    Duration timeLeft = replyLimit(deadline, submission.question().seconds()).timeLeft();
    return Threads.awaitAtMost(timeLeft, ArchiveUnavailableException.class, work);
  }

  /// A plan's entry may commit long after the catalog's leader took it. Its client is then told so,
  /// and is not handed the plan. It is neither replaced nor deleted: a request has one plan at
  /// most, and another client under the same key may have had this one in time.
  private SubmissionResult answerWithCurrentPlan(
      Submission submission, Deadline deadline, JobStatus status, BooleanSupplier disconnected)
      throws InterruptedException, ArchiveUnavailableException {
    Admission admission = admitInTurn(submission).orElse(null);
    if (admission == null) {
      return new SubmissionResult(FULL, false);
    }
    // A plan that was listed already is a replay, even if it grows too old during the look-up.
    if (admission.replay().isPresent()) {
      return admission.replay().get();
    }
    SubmissionResult result = answer(submission, admission, deadline, status, disconnected);
    if (submission.caller() != Requester.SCHEDULE
        && result.state() instanceof RequestState.Published(PlanListing plan, _)
        && wentStale(plan, deadline, result.replayed())) {
      log.info("Plan {} was listed too late for its client", plan.id());
      throw new ArchiveUnavailableException(
          ("plan %s is published, but it reached this node over 10 s after its cut began, and may"
                  + " lack newer drops. See 'depot status', and ask again, with a new"
                  + " Idempotency-Key if you sent one")
              .formatted(plan.id()));
    }
    return result;
  }

  /// Whether a plan's cut has grown too old while this client waited. One that was too old before
  /// is a replay, which the client asked for.
  private boolean wentStale(PlanListing plan, Deadline asked, boolean replayed) {
    LeaderTime cutBegan = plan.cutBegan();
    if (cutBegan == null) {
      return false;
    }
    double waited = asked.secondsElapsed();
    if (!replayed && waited <= MAX_HANDED_AGE_SECONDS) {
      return false;
    }
    return ageOf(cutBegan, Timeouts.after(Timing.CLIENT_READ))
        .map(age -> age.toNanos() / 1e9)
        .map(age -> age > MAX_HANDED_AGE_SECONDS && age <= waited + MAX_HANDED_AGE_SECONDS)
        .orElse(!replayed);
  }

  /// How long ago a plan's cut began, so that a client that polls can apply the rule of
  /// [#wentStale]. Empty if neither this node nor a planner can tell.
  public Optional<Duration> ageOf(LeaderTime cutBegan, Deadline limit) {
    if (archive.ageOf(cutBegan).filter(age -> age.toSeconds() < MAX_HANDED_AGE_SECONDS).isEmpty()) {
      // The leader may be new. Its first reply may have waited for the election, and then makes
      // every age too high.
      var _ = archive.leaderTime(Timeouts.within(limit, LOOKUP_TIMEOUT));
    }
    return archive
        .ageOf(cutBegan)
        .or(() ->
            archive.ageByThePlanners(cutBegan, Timeouts.within(limit, Timeouts.SUSPECT_AFTER)));
  }

  private SubmissionResult answer(
      Submission submission,
      Admission admission,
      Deadline deadline,
      JobStatus status,
      BooleanSupplier clientDisconnected)
      throws InterruptedException, ArchiveUnavailableException {
    reopenIfRefused(submission.id(), admission);
    PlanJob asked = PlanJob.of(submission.question(), admission.requester());
    var client =
        new PlanJobClient(planners, submission.id(), asked, deadline, clientDisconnected)
            .askedBy(submission.caller());
    Semaphore charged = charge(client, submission.caller()).orElse(null);
    if (charged == null) {
      return new SubmissionResult(FULL, false);
    }
    try {
      RequestState first = client.place(admission.planner());
      RequestState end = client.follow(first, status);
      // The schedule asks again at once, and tells nobody that it was refused.
      if (isTriedAfresh(end)
          && asked.requester() != Requester.SCHEDULE
          && (client.mayHaveStrayPlanner() || admission.note().isPresent())) {
        PlanChainReply closed =
            admission.lookedUp()
                ? close(submission.id(), admission.note().orElse(null), asked, end)
                : archive.close(submission.id(), finalNote(asked, end));
        end =
            stateIn(closed)
                .filter(last -> !isTriedAfresh(last) && !(last instanceof RequestState.Working))
                .orElse(end);
      }
      boolean duplicate = end instanceof RequestState.Published published && published.duplicate();
      return new SubmissionResult(
          first instanceof RequestState.Published ? asListedNow(submission.id()) : end,
          submission.repeatable() && (duplicate || client.joined()));
    } finally {
      charged.release(chargedBytes(client));
    }
  }

  /// Returns the budget that had room for a request.
  private Optional<Semaphore> charge(PlanJobClient client, Requester caller) {
    if (capacityBytes.tryAcquire(chargedBytes(client))) {
      return Optional.of(capacityBytes);
    }
    return caller == Requester.ADMINISTRATOR && reserveBytes.tryAcquire(chargedBytes(client))
        ? Optional.of(reserveBytes)
        : Optional.empty();
  }

  private static boolean isTriedAfresh(RequestState state) {
    return state instanceof RequestState.Refusal && !(state instanceof RequestState.Withdrawn);
  }

  /// Warms up the calls that a request makes to the catalog and to a planner, and starts nothing.
  public void warmUp(Question question) {
    var submission = new Submission(WARM_UP_REQUEST, true, question, Requester.USER);
    var _ = admit(submission).replay();
    PlanJob asked = PlanJob.of(question, Requester.USER);
    var client =
        new PlanJobClient(planners, submission.id(), asked, Deadline.after(0, nanoClock), null);
    Iterator<String> candidates = planners.select().iterator();
    if (candidates.hasNext()) {
      client.release(candidates.next());
    }
  }

  /// Returns once a planner has taken the request, or none would.
  ///
  /// @throws NotPermittedException if the caller may not use the question's name
  public SubmissionResult start(Submission submission)
      throws InterruptedException, ArchiveUnavailableException {
    Deadline deadline = deadlineOf(submission);
    // Not a final refusal, since the request is not closed.
    return inTime(deadline, submission, () -> start(submission, deadline))
        .orElseThrow(() ->
            new ArchiveUnavailableException(
                "neither the planners nor the catalog took the request in time. See 'depot status',"
                    + " and ask again or ask another node"));
  }

  private SubmissionResult start(Submission submission, Deadline deadline)
      throws InterruptedException, ArchiveUnavailableException {
    long askedAtMillis = calendar.millis() - (long) (1e3 * deadline.secondsElapsed());
    Admission admission = admitInTurn(submission).orElse(null);
    if (admission == null) {
      return new SubmissionResult(FULL, false);
    }
    if (admission.replay().isPresent()) {
      return admission.replay().get();
    }
    PlanJob asked = PlanJob.of(submission.question(), admission.requester());
    var client =
        new PlanJobClient(planners, submission.id(), asked, deadline, null)
            .askedBy(submission.caller());
    // No planner begins before this client's next call, which comes only once the note is stored.
    RequestState state = client.place(admission.planner());
    boolean replayed = client.joined() || admission.isWorking();
    if (isTriedAfresh(state) && admission.isWorking()) {
      state =
          stateIn(close(submission.id(), admission.note().orElseThrow(), asked, state))
              .orElse(state);
    } else if (state instanceof RequestState.Working) {
      String attempt = attemptOf(admission.note().orElse(null));
      var note =
          new Note(asked.withoutLargeQuestion(), askedAtMillis, state, startOf(deadline), attempt);
      reopenIfRefused(submission.id(), admission);
      String text = JsonMapper.shared().writeValueAsString(note);
      PlanChainReply trace = archive.trace(submission.id(), text);
      if (!admission.lookedUp() && isTriedAfresh(stateIn(trace).orElse(state))) {
        // The catalog was too slow to say before that it had been refused.
        String refusal = Objects.requireNonNull(trace.note());
        archive.reopen(submission.id(), refusal);
        text = JsonMapper.shared().writeValueAsString(note.inAttempt(attemptOf(refusal)));
        trace = archive.trace(submission.id(), text);
      }
      RequestState end = stateIn(trace).orElse(state);
      if (!(end instanceof RequestState.Working)) {
        // It has ended meanwhile, or the catalog was too slow to say so before.
        if (end instanceof RequestState.Withdrawn) {
          client.withdraw();
        }
        return new SubmissionResult(end, true);
      }
      // Before the reply, since this node may die right after it.
      client.confirm(state);
      client.leaveSpareQuestion(state);
      RequestState now = follow(client, text).status().read();
      // This node may have been following an earlier attempt.
      state = now instanceof RequestState.Refusal ? state : now;
    }
    return new SubmissionResult(state, replayed);
  }

  /// The moment at which a deadline began, on the clock of the catalog's leader. The time elapsed
  /// is read after that clock, so the result is early and never late.
  private LeaderTime startOf(Deadline deadline) throws ArchiveUnavailableException {
    LeaderTime now =
        archive
            .leaderTime(Timing.CLIENT_COMMIT)
            .orElseThrow(() ->
                new ArchiveUnavailableException(
                    "the catalog has no leader that answers. Ask again or ask another node, and see"
                        + " 'depot status'"));
    long elapsedNanos = (long) (1e9 * deadline.secondsElapsed());
    return new LeaderTime(now.term(), now.process(), now.nanos() - elapsedNanos, now.timeOfDay());
  }

  /// The state of a request, after a short wait for its end. Empty if it is unknown.
  public Optional<RequestState> state(String request)
      throws InterruptedException, ArchiveUnavailableException {
    return Threads.awaitAtMost(
            Timing.CLIENT_READ, ArchiveUnavailableException.class, () -> awaitState(request))
        .orElseThrow(() ->
            new ArchiveUnavailableException(
                "the catalog or the planners did not say in time what became of request '%s'. See 'depot status', and ask again"
                    .formatted(request)));
  }

  private Optional<RequestState> awaitState(String request)
      throws InterruptedException, ArchiveUnavailableException {
    Followed known = followed.get(request);
    return known == null ? stateByTheCatalog(request) : awaitState(request, known);
  }

  private Optional<RequestState> stateByTheCatalog(String request)
      throws InterruptedException, ArchiveUnavailableException {
    long lookupNanos = nanoClock.getAsLong();
    PlanChainReply trace = archive.trace(request, null);
    Optional<RequestState> noted = stateIn(trace);
    if (noted.isEmpty()) {
      return stateWithoutNote(request);
    }
    if (!(noted.get() instanceof RequestState.Working)) {
      return noted;
    }
    String text = Objects.requireNonNull(trace.note());
    Note note = noteOf(text);
    Optional<PlanJobClient> client = clientFor(request, note, lookupNanos);
    if (client.isEmpty() || client.get().replyLimit().passed()) {
      RequestState refusal = client.isEmpty() ? AGE_UNKNOWN : PlanJobClient.overdue(note.state());
      Optional<RequestState> state = stateIn(close(request, text, note.question(), refusal));
      return state.isPresent() ? state : stateWithoutNote(request);
    }
    return awaitState(request, follow(client.get(), text));
  }

  private Optional<RequestState> awaitState(String request, Followed known)
      throws InterruptedException, ArchiveUnavailableException {
    RequestState state = known.status().readAfter(Timeouts.LONG_POLL);
    if (state instanceof RequestState.Refusal) {
      // It may have been asked again.
      return stateByTheCatalog(request);
    }
    if (state instanceof RequestState.Working && known.replyLimit().passed()) {
      // It is refused for good only once the catalog has closed it.
      throw new ArchiveUnavailableException(PlanJobClient.overdue(state).reason());
    }
    return Optional.of(state);
  }

  /// The state of a plain request or of the schedule's, which only the planners know until it ends.
  private Optional<RequestState> stateWithoutNote(String request)
      throws InterruptedException, ArchiveUnavailableException {
    Deadline hold = Timeouts.after(Timeouts.LONG_POLL);
    Optional<String> planner =
        findOpen(request).map(OpenRequest::planner).or(() -> planners.schedulerAwaiting(request));
    if (planner.isEmpty()) {
      // It may have ended since the catalog was asked.
      return stateIn(archive.trace(request, null));
    }
    Thread.sleep(hold.timeLeft());
    return Optional.of(new RequestState.Working(planner.get(), null));
  }

  /// Asks every planner for its running and queued requests. One that two planners have is listed
  /// once.
  public Overview list() {
    var byId = new HashMap<String, OpenRequest>();
    var unreachable = new ArrayList<String>();
    for (var planner : planners.openRequests().entrySet()) {
      if (planner.getValue().isEmpty()) {
        unreachable.add(planner.getKey());
      }
      for (OpenRequest open : planner.getValue().orElse(List.of())) {
        byId.merge(open.id(), open, (one, other) -> one.isRunning() ? one : other);
      }
    }
    Comparator<OpenRequest> order =
        Comparator.comparing(OpenRequest::requester)
            .thenComparingDouble(OpenRequest::secondsElapsed)
            .reversed();
    return new Overview(byId.values().stream().sorted(order).toList(), unreachable);
  }

  /// Ends a request for good: unless it has a plan already, it gets none. Returns whether the
  /// request is known.
  ///
  /// @throws NotPermittedException if a user tries to end a request under the schedule's name
  public boolean withdraw(String request, Requester caller) throws ArchiveUnavailableException {
    PlanChainReply trace = archive.trace(request, null);
    if (trace.first().isPresent()) {
      return true;
    }
    PlanJob job =
        noteIn(trace)
            .map(note -> note.question().withoutQuestion())
            .or(() -> findOpen(request).map(open -> jobOf(open.seconds(), open.requester())))
            .or(() -> scheduledJob(request, trace))
            .orElse(null);
    if (job == null) {
      return false;
    }
    if (caller == Requester.USER && job.requester() != Requester.USER) {
      throw new NotPermittedException(
          "request '%s' is under the schedule's name, so only an administrator may cancel it"
              .formatted(request));
    }
    if (!(stateIn(trace).orElse(null) instanceof RequestState.Withdrawn)) {
      archive.closeForGood(request, finalNote(job, new RequestState.Withdrawn()));
    }
    new PlanJobClient(planners, request, job, Deadline.after(0, nanoClock), null).withdraw();
    return true;
  }

  /// Between two attempts, nobody has the schedule's request and the catalog has no note on it. So
  /// it counts as known if there is a schedule, and its date may have begun in some time zone.
  private Optional<PlanJob> scheduledJob(String request, PlanChainReply trace) {
    LocalDate lastBegun = LocalDate.ofInstant(calendar.instant(), ZoneOffset.MAX);
    return NightlyScheduler.dateOf(request)
        .filter(date -> !trace.scheduleNames().isEmpty() && !date.isAfter(lastBegun))
        // The catalog keeps each for ever.
        .filter(date -> date.getYear() >= FIRST_SCHEDULED_YEAR)
        .map(_ -> jobOf(0, Requester.SCHEDULE));
  }

  /// Empty if its turn to ask the catalog does not come.
  private Optional<Admission> admitInTurn(Submission submission) throws InterruptedException {
    if (!submission.repeatable() && submission.question().name() == null) {
      return Optional.of(admit(submission));
    }
    Semaphore turn =
        lookups.computeIfAbsent(submission.caller(), _ -> new Semaphore(MAX_LOOKUPS, true));
    if (!turn.tryAcquire(Timing.Http.CAPACITY_WAIT.toNanos(), TimeUnit.NANOSECONDS)) {
      return Optional.empty();
    }
    try {
      return Optional.of(admit(submission));
    } finally {
      turn.release();
    }
  }

  /// If the catalog does not answer, the request goes ahead: the chain itself refuses a second plan
  /// for a request, and a user's plan under the schedule's name.
  private Admission admit(Submission submission) {
    String name = submission.question().name();
    Supplier<Optional<String>> planner =
        submission.repeatable() ? planners.searchFor(submission.id()) : Optional::empty;
    Optional<PlanChainReply> known =
        submission.repeatable() || name != null
            ? archive.tryTrace(submission.id(), LOOKUP_TIMEOUT)
            : Optional.empty();
    Requester caller = submission.caller();
    boolean reserved =
        name != null
            && known.map(it -> it.scheduleNames().contains(name)).orElse(caller != Requester.USER);
    if (reserved && caller == Requester.USER) {
      throw new NotPermittedException(
          "the name '%s' is reserved for the schedule and for administrators; choose another"
              .formatted(name));
    }
    Optional<RequestState> noted = known.flatMap(PlanRequests::stateIn);
    // An administrator's what-if pre-empts nobody.
    return new Admission(
        reserved || caller == Requester.SCHEDULE ? caller : Requester.USER,
        noted,
        known.map(PlanChainReply::note),
        known.isPresent(),
        noted.orElse(null) instanceof RequestState.Working working
            ? planner.get().or(() -> Optional.of(working.planner()))
            : planner.get());
  }

  private void reopenIfRefused(String request, Admission admission)
      throws ArchiveUnavailableException {
    if (admission.noted().orElse(null) instanceof RequestState.Refusal) {
      archive.reopen(request, admission.note().orElseThrow());
    }
  }

  /// A planner remembers a plan as it was when it was published. It may have been superseded since,
  /// or deleted.
  private RequestState asListedNow(String request) throws ArchiveUnavailableException {
    return archive
        .trace(request, null)
        .first()
        .<RequestState>map(RequestState.Published::new)
        .orElse(new RequestState.Withdrawn());
  }

  private Optional<OpenRequest> findOpen(String request) {
    return list().requests().stream().filter(open -> open.id().equals(request)).findFirst();
  }

  private static PlanJob jobOf(double seconds, Requester requester) {
    return new PlanJob(new byte[0], seconds, requester);
  }

  private static Optional<Note> noteIn(PlanChainReply trace) {
    return Optional.ofNullable(trace.note()).map(PlanRequests::noteOf);
  }

  private static Note noteOf(String text) {
    return JsonMapper.shared().readValue(text, Note.class);
  }

  /// Names the attempt that is made under a note, after the refusal that it follows. So hedged
  /// submissions, each of which writes a note, are one attempt.
  private static @Nullable String attemptOf(@Nullable String text) {
    if (text == null) {
      return null;
    }
    Note note = noteOf(text);
    return note.state() instanceof RequestState.Refusal
        ? UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString()
        : note.attempt();
  }

  /// A request that was reopened keeps the note of its refusal, which then says nothing of it.
  static Optional<RequestState> stateIn(PlanChainReply trace) {
    boolean open = Objects.equals(trace.closed(), false);
    return trace
        .first()
        .<RequestState>map(RequestState.Published::new)
        .or(() ->
            noteIn(trace)
                .map(note -> withoutDrop(note.state()))
                .filter(state -> !(open && state instanceof RequestState.Refusal)));
  }

  private static RequestState withoutDrop(RequestState state) {
    return state instanceof RequestState.Unanswerable(String reason)
        ? new RequestState.Unanswerable(RequestState.Unanswerable.withoutDrop(reason))
        : state;
  }

  private Followed follow(PlanJobClient client, String noteText) {
    Note note = noteOf(noteText);
    var own = new Followed(new JobStatus(note.state()), client.replyLimit());
    if (!capacityBytes.tryAcquire(chargedBytes(client))) {
      client.confirm(note.state());
      return own;
    }
    Followed existing = followed.putIfAbsent(client.request(), own);
    if (existing != null) {
      capacityBytes.release(chargedBytes(client));
      return existing;
    }
    Thread.startVirtualThread(() -> followToTheEnd(client, noteText, own));
    return own;
  }

  private void followToTheEnd(PlanJobClient client, String noteText, Followed own) {
    try {
      Note note = noteOf(noteText);
      RequestState end = client.follow(note.state(), own.status());
      boolean askedAgain =
          end instanceof RequestState.Refusal
              && stateIn(close(client.request(), noteText, note.question(), end)).orElse(null)
                  instanceof RequestState.Working;
      // Before anybody sees the end here, or a client that asks again would be shown it again.
      followed.remove(client.request(), own);
      own.status().post(end);
      client.releaseSpareQuestion();
      if (askedAgain) {
        // That may have been on this node, which then left the following to this thread.
        var _ = stateByTheCatalog(client.request());
      }
    } catch (InterruptedException | ArchiveUnavailableException e) {
      log.info(
          "The final state of request {} could not be recorded in the catalog: {}",
          client.request(),
          e.toString());
    } finally {
      followed.remove(client.request(), own);
      capacityBytes.release(chargedBytes(client));
    }
  }

  /// The schedule has one request at a time, and is exempt from the limit.
  private static int chargedBytes(PlanJobClient client) {
    PlanJob question = client.question();
    return question.requester() == Requester.SCHEDULE
        ? 0
        : Math.max(MIN_CHARGED_BYTES, question.largeBytes());
  }

  /// Ends the attempt that was seen. The reply has this refusal, an earlier one, a plan, or a later
  /// attempt.
  ///
  /// @param seen the request's note, if it had one
  private PlanChainReply close(
      String request, @Nullable String seen, PlanJob job, RequestState refusal)
      throws ArchiveUnavailableException {
    PlanChainReply reply = archive.closeAsNoted(request, seen, finalNote(job, refusal));
    String note = reply.note();
    boolean hedged =
        note != null && !note.equals(seen) && Objects.equals(attemptOf(note), attemptOf(seen));
    return hedged ? close(request, note, job, refusal) : reply;
  }

  /// The time sets it apart from an earlier refusal's, which a delayed command may yet reopen.
  private String finalNote(PlanJob job, RequestState refusal) {
    var last = new Note(job.withoutQuestion(), calendar.millis(), withoutDrop(refusal));
    return JsonMapper.shared().writeValueAsString(last);
  }

  /// A client with the request's own deadline. Empty if this node cannot learn that.
  ///
  /// @param lookupNanos from before the note was read. The request is at least that old, which the
  ///   chain must know if this node was paused since
  private Optional<PlanJobClient> clientFor(String request, Note note, long lookupNanos) {
    PlanJob question = note.question();
    return secondsSinceAsked(request, note)
        .map(elapsed -> {
          Deadline deadline = Deadline.after(question.seconds(), nanoClock).begunAgo(elapsed);
          return deadline.begunAgo(Math.max(0, deadline.startNanos() - lookupNanos) / 1e9);
        })
        .map(deadline -> new PlanJobClient(planners, request, question, deadline, null));
  }

  /// By the clock of the leader in the note, or else by that of a planner that has the request. The
  /// time of day is the last resort for the note of an earlier release.
  private Optional<Double> secondsSinceAsked(String request, Note note) {
    return Optional.ofNullable(note.askedAt())
        .flatMap(archive::ageOf)
        .map(age -> age.toNanos() / 1e9)
        .or(() -> findOpen(request).map(OpenRequest::secondsElapsed))
        .or(() ->
            note.askedAt() == null
                ? Optional.of(Math.max(0, calendar.millis() - note.askedAtMillis()) / 1e3)
                : Optional.empty());
  }
}
