package depot.cluster.jobs;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Requester;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.HeaderAndPayload;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.cluster.tree.Reach;
import depot.cut.RefusalDeadline;
import depot.formats.QuestionJson;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.planner.DraftHandover;
import depot.planner.HelpingPlanners;
import depot.planner.SearchFocus;
import depot.planner.SearchTask;
import depot.runtime.Threads;
import depot.search.Deadline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Accepts plan requests on a planner node. Its main call, a [Poll], starts a request unless it is
/// known already, and returns its state; so anyone may ask, at any time, and a planner that has
/// restarted simply starts again. A request that nobody waits for any longer (see [Leases]) is
/// stopped and forgotten.
public final class PlanJobServer {
  /// The question may be tens of megabytes, so it is sent as the payload.
  static final RpcMethod<Poll, PollReply> POLL =
      new RpcMethod<>(
          "plans.poll",
          MessageCodec.packed(Poll.class)
              .as(
                  message -> message.header().withJson(message.copyOfPayload()),
                  poll -> HeaderAndPayload.of(poll.withJson(new byte[0]), poll.question().json())),
          MessageCodec.json(PollReply.class));

  /// Keeps a poll's large question for a later poll that comes without it, and starts nothing.
  /// Returns whether there was room.
  static final RpcMethod<Poll, Boolean> KEEP_SPARE =
      new RpcMethod<>("plans.keep-spare", POLL.request(), MessageCodec.json(Boolean.class));

  static final RpcMethod<RpcMethod.Empty, OpenRequest[]> LIST =
      RpcMethod.of("plans.list-requests", OpenRequest[].class);

  private static final Logger log = LoggerFactory.getLogger(PlanJobServer.class);

  /// Lets planners on one host help each other. It gains what helpers do, if each has cores of its
  /// own. Off, because they would otherwise halve each other's speed. Turn it on for a rig or a
  /// test on one machine. See journal/decisions/several-planners.md.
  public static final String OWN_CORES_PROPERTY = "depot.plannersHaveOwnCores";

  private static final int MAX_OPEN_REQUESTS = 32;
  private static final int MAX_REMEMBERED_REQUESTS = 1_000;

  /// Work that has not given up by itself is stopped, in time for its reason to reach the client.
  private static final double STOP_SECONDS_PAST_REFUSAL = 0.05;

  /// Answers questions, and publishes each plan under its request's id.
  @FunctionalInterface
  public interface Work {
    Attempts begin(
        String request,
        Requester requester,
        Question question,
        Deadline deadline,
        long heapBytes,
        Consumer<PlanProgress> progress,
        DraftHandover handover);

    /// Searches for another planner's question, and returns when that search has ended.
    default HelpingPlanners.Ending help(Help help) {
      return HelpingPlanners.Ending.GIVEN_UP;
    }

    /// How much of the data the work can reach now.
    default Reach reach() {
      return Reach.FULL;
    }

    /// @param listener is given a request at once when the heap runs out during it. It must not
    ///   block
    default void onFullHeap(Consumer<String> listener) {}
  }

  /// @param drafts is given each better one
  public record Help(
      String request,
      SearchTask task,
      SearchFocus focus,
      boolean isFirstInZone,
      Deadline deadline,
      long heapBytes,
      long seed,
      DraftHandover drafts) {}

  /// The attempts at one question, which share its search. The [AttemptLoop] makes them.
  @FunctionalInterface
  public interface Attempts extends AutoCloseable {
    /// Returns a final state, or empty if another attempt is due.
    Optional<RequestState> next();

    @Override
    default void close() {}
  }

  /// What to do about a request.
  enum Action {
    @JsonProperty("start-if-idle")
    START_IF_IDLE,
    @JsonProperty("start")
    START,
    /// The user who was waiting has disconnected, or the request has left an impaired planner.
    @JsonProperty("release")
    RELEASE,
    @JsonProperty("withdraw")
    WITHDRAW
  }

  /// @param secondsElapsed since the request was asked, from which its refusal is counted
  /// @param client the caller's unique id
  /// @param detached the request goes on whether or not the caller calls again
  /// @param knownJob from the caller's last reply, or empty if it has had none. Without it a poll
  ///   [confirms][Job#confirm] nothing
  /// @param ofAdministrator true or absent. Such a what-if queues ahead of users', and pre-empts
  ///   none
  record Poll(
      String request,
      PlanJob question,
      double secondsElapsed,
      Action action,
      String client,
      boolean detached,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String knownJob,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean ofAdministrator) {
    Poll(
        String request,
        PlanJob question,
        double secondsElapsed,
        Action action,
        String client,
        boolean detached,
        @Nullable String knownJob) {
      this(request, question, secondsElapsed, action, client, detached, knownJob, null);
    }

    private boolean queuesAhead() {
      return question.requester() == Requester.USER && ofAdministrator != null;
    }

    private Poll withJson(byte[] json) {
      var job = new PlanJob(json, question.seconds(), question.requester());
      return new Poll(
          request, job, secondsElapsed, action, client, detached, knownJob, ofAdministrator);
    }
  }

  /// @param state empty if this planner does not have the request, and has not started it
  /// @param joined another client started the request
  /// @param job the id under which this planner is working on it
  /// @param impaired true or absent. Another planner may [reach][Reach] more of the data
  /// @param spareThreads with a refusal to start it only if idle: how many threads it would get, or
  ///   0 if it would have to queue
  record PollReply(
      Optional<RequestState> state,
      boolean joined,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String job,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean impaired,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer spareThreads) {
    static final PollReply UNKNOWN = new PollReply(Optional.empty(), false, null, null, null);

    static PollReply of(RequestState state, boolean joined) {
      return new PollReply(Optional.of(state), joined, null, null, null);
    }

    private PollReply from(Reach reach) {
      return new PollReply(state, joined, job, reach.isImpaired() ? true : null, spareThreads);
    }
  }

  /// One request on this planner. It keeps no question, which may be large, once it has ended.
  final class Job {
    final String id = UUID.randomUUID().toString();
    final long createdNanos = nanoClock.getAsLong();
    final CountDownLatch confirmed = new CountDownLatch(1);
    final String request;
    final Requester requester;
    final boolean queuesAhead;
    final String firstClient;
    final double seconds;
    final int largeBytes;
    final JobStatus status = new JobStatus(new RequestState.Working(node, null));
    final Leases leases;
    volatile Deadline deadline;
    volatile @Nullable String name;
    volatile int k;
    volatile int threads;

    Job(Poll first) {
      request = first.request();
      requester = first.question().requester();
      queuesAhead = first.queuesAhead();
      firstClient = first.client();
      seconds = first.question().seconds();
      largeBytes = first.question().largeBytes();
      Deadline asked = askedBy(first);
      leases = new Leases(asked);
      leases.renew(first.client(), detaches(first));
      deadline = untilClosedOrOverdue(asked);
      confirm(first);
    }

    private Deadline askedBy(Poll poll) {
      return Deadline.after(seconds, nanoClock).begunAgo(poll.secondsElapsed());
    }

    private Deadline untilClosedOrOverdue(Deadline asked) {
      Deadline overdue =
          RefusalDeadline.of(asked, seconds).deadline().extendedBy(STOP_SECONDS_PAST_REFUSAL);
      return asked.orWhen(() -> !isOpen() || overdue.passed());
    }

    /// Lets the work begin, once the time of the refusal is known. A poll may have lain unread for
    /// any time, but one that names this job was sent after the job was created. So counting its
    /// seconds back from then can only make the refusal early.
    void confirm(Poll poll) {
      if (confirmed.getCount() > 0 && id.equals(poll.knownJob())) {
        Deadline asked = askedBy(poll);
        long startNanos = createdNanos - (long) (1e9 * poll.secondsElapsed());
        deadline =
            untilClosedOrOverdue(
                new Deadline(nanoClock, startNanos, asked.endNanos(), asked.cancelled()));
        confirmed.countDown();
      }
    }

    /// A job outlives its clients only once it is confirmed. Until then, its client may have been
    /// refused long ago.
    boolean detaches(Poll poll) {
      return poll.detached() && id.equals(poll.knownJob());
    }

    /// Returns early if the job is no longer open.
    void awaitConfirmation() throws InterruptedException {
      boolean known = false;
      while (!known && isOpen()) {
        known = confirmed.await(Timeouts.LONG_POLL.toNanos(), TimeUnit.NANOSECONDS);
      }
    }

    PollReply reply(RequestState state, Poll poll) {
      return new PollReply(Optional.of(state), !firstClient.equals(poll.client()), id, null, null);
    }

    boolean isOpen() {
      return !status.hasEnded() && !leases.isAbandoned();
    }

    OpenRequest describe() {
      return new OpenRequest(
          request, node, requester, name, k, seconds, deadline.secondsElapsed(), threads);
    }
  }

  private final String node;
  private final PlannerClient planners;
  private final Standby standby;
  private final HelpServer help;
  private final boolean plannersHaveOwnCores;
  private final Takeovers takeovers;
  private final Takeovers heapWarnings;
  private final PlannerCapacity capacity;
  private final Work work;
  private final LongSupplier nanoClock;

  /// Also the lock for [#largeBytes], [#spares] and [#unpublished].
  private final SequencedMap<String, Job> jobs = new LinkedHashMap<>();

  /// The total size of the large questions whose threads have not ended.
  private long largeBytes;

  private final SpareQuestions spares = new SpareQuestions();

  private final UnpublishedJobs unpublished;

  private volatile boolean closed;

  public PlanJobServer(
      Topology topology, Peers peers, PlannerCapacity capacity, Work work, LongSupplier nanoClock) {
    this(topology, peers, capacity, work, nanoClock, Boolean.getBoolean(OWN_CORES_PROPERTY));
  }

  PlanJobServer(
      Topology topology,
      Peers peers,
      PlannerCapacity capacity,
      Work work,
      LongSupplier nanoClock,
      boolean plannersHaveOwnCores) {
    this.plannersHaveOwnCores = plannersHaveOwnCores;
    this.help = new HelpServer(work, capacity, this::mayHelp, nanoClock);
    this.node = topology.self().id();
    this.planners = new PlannerClient(topology, peers);
    this.standby = new Standby(nanoClock);
    this.takeovers = new Takeovers(nanoClock);
    this.heapWarnings = new Takeovers(nanoClock);
    this.unpublished = new UnpublishedJobs(nanoClock);
    this.capacity = capacity;
    this.work = work;
    this.nanoClock = nanoClock;
  }

  public void serve() {
    Peers peers = planners.peers();
    standby.serve(peers);
    help.serve(peers);
    peers.serve(
        POLL,
        (poll, deadline) -> {
          PollReply reply = answer(poll, deadline);
          return closed ? PollReply.UNKNOWN : reply.from(work.reach());
        });
    peers.serve(LIST, (_, _) -> openRequests());
    peers.serve(KEEP_SPARE, (poll, _) -> keepSpare(poll));
    peers.serve(
        Takeovers.ANNOUNCE,
        (takeover, _) -> {
          takeovers.note(takeover);
          return true;
        });
    peers.serve(
        Takeovers.WARN_OF_HEAP,
        (warning, _) -> {
          heapWarnings.note(warning);
          return true;
        });
    work.onFullHeap(this::warnOfHeap);
  }

  private boolean mayHelp() {
    return !closed && !work.reach().isImpaired() && openRequests().length == 0;
  }

  /// Should this process end now, the others can tell that from a kill.
  private void warnOfHeap(String request) {
    planners.announce(Takeovers.WARN_OF_HEAP, new Takeovers.Takeover(request, List.of(node)));
  }

  /// A node that is shutting down fails its plans. From now on it answers that it knows no request,
  /// so they are taken over as they would be if it had died.
  public void close() {
    closed = true;
    help.clear();
  }

  /// Encodes and decodes a request and its answer, so that the first real one finds that code
  /// loaded.
  public static void warmUp(Question question, PlanListing answer) {

    var poll = new Poll("", PlanJob.of(question, Requester.USER), 0, Action.START, "", false, "");
    QuestionJson.read(POLL.request().decode(POLL.request().encode(poll)).question().json());
    for (RequestState state :
        List.of(
            new RequestState.Working("", new PlanProgress(0, 0, 0)),
            new RequestState.Published(answer))) {
      var _ = POLL.reply().decode(POLL.reply().encode(PollReply.of(state, false)));
    }
  }

  /// For a purge: forgets the drafts of other planners, and the spare questions whose time is over.
  public void discardDrafts() {
    standby.clear();
    help.clear();
    synchronized (jobs) {
      trimSpares();
    }
  }

  public RecentRequests recentRequests() {
    synchronized (jobs) {
      return unpublished.beside(List.of(openRequests()));
    }
  }

  public OpenRequest[] openRequests() {
    synchronized (jobs) {
      return jobs.values().stream()
          .filter(Job::isOpen)
          .map(Job::describe)
          .toArray(OpenRequest[]::new);
    }
  }

  private PollReply answer(Poll poll, Deadline deadline) throws InterruptedException {
    Job job;
    synchronized (jobs) {
      job = jobs.get(poll.request());
      if (poll.action() == Action.RELEASE) {
        spares.release(poll.request(), poll.client());
        if (job != null) {
          job.leases.release(poll.client());
          if (poll.detached() && work.reach().isImpaired()) {
            // Another planner has it now.
            job.leases.abandon();
          }
        }
        return PollReply.UNKNOWN;
      }
      if (poll.action() == Action.WITHDRAW) {
        return withdraw(poll, job);
      }
      if (job == null || !join(poll, job)) {
        jobs.remove(poll.request());
        return admit(withSpareQuestion(poll));
      }
      boolean unconfirmed = job.confirmed.getCount() > 0;
      job.confirm(poll);
      if (unconfirmed && job.detaches(poll)) {
        // The 202 waits for this reply.
        return job.reply(job.status.read(), poll);
      }
    }
    RequestState state = job.status.readAfter(Timeouts.within(deadline, Timeouts.LONG_POLL));
    return job.leases.isAbandoned() && !job.status.hasEnded()
        ? PollReply.UNKNOWN
        : job.reply(state, poll);
  }

  private boolean keepSpare(Poll poll) {
    double seconds = poll.question().seconds();
    Deadline asked = Deadline.after(seconds, nanoClock).begunAgo(poll.secondsElapsed());
    Deadline replyLimit = PlanRequests.replyLimit(asked, seconds);
    synchronized (jobs) {
      spares.put(poll.request(), poll.client(), poll.question(), replyLimit);
      trimSpares();
      return spares.get(poll.request()).isPresent();
    }
  }

  /// Spare questions have only the memory that this planner's own leave.
  private void trimSpares() {
    spares.trimTo(PlanRequests.MAX_LARGE_QUESTIONS_BYTES - largeBytes);
  }

  private Poll withSpareQuestion(Poll poll) {
    return poll.question().json().length > 0
        ? poll
        : spares.get(poll.request()).map(spare -> poll.withJson(spare.json())).orElse(poll);
  }

  /// Even an unknown request is remembered, since this planner might be asked to take it over.
  private PollReply withdraw(Poll poll, @Nullable Job known) {
    Job job = known == null ? remember(new Job(poll)) : known;
    job.status.post(new RequestState.Withdrawn());
    help.withdraw(job.request);
    return PollReply.of(job.status.read(), known != null);
  }

  /// False if the request must start again. A refusal is repeated only to clients that are
  /// following the request: one that is placing it makes a new attempt.
  private static boolean join(Poll poll, Job job) {
    return switch (job.status.read()) {
      case RequestState.Working _ -> job.leases.renew(poll.client(), job.detaches(poll));
      case RequestState.Published _, RequestState.Withdrawn _ -> true;
      case RequestState.Refusal _ -> poll.action() != Action.START_IF_IDLE;
    };
  }

  /// Cannot start a request whose question was left out. The limits hold for each priority apart,
  /// so what-ifs cannot crowd out the nightly plan, nor users an administrator.
  private PollReply admit(Poll poll) {
    PlanJob asked = poll.question();
    if (asked.json().length == 0) {
      return PollReply.UNKNOWN;
    }
    List<Job> open = jobs.values().stream().filter(Job::isOpen).toList();
    boolean full =
        open.stream()
                    .filter(job ->
                        job.requester == asked.requester() && job.queuesAhead == poll.queuesAhead())
                    .count()
                >= MAX_OPEN_REQUESTS
            || (asked.requester() != Requester.SCHEDULE
                && largeBytes + asked.largeBytes() > PlanRequests.MAX_LARGE_QUESTIONS_BYTES);
    boolean welcome =
        poll.action() == Action.START
            || (!work.reach().isImpaired()
                && (open.isEmpty()
                    || (standby.holds(poll.request())
                        && capacity.hasSlotFor(asked.seconds(), asked.requester()))));
    if (full || !welcome) {
      String reason = "%s is working on %s plans".formatted(node, open.size());
      int threads = full ? 0 : capacity.spareThreads(asked.seconds(), asked.requester());
      return new PollReply(Optional.of(new RequestState.Busy(reason)), false, null, null, threads);
    }
    Job job = remember(new Job(poll));
    help.giveWayTo(job.request);
    unpublished.began(job.id, job::describe);
    largeBytes += job.largeBytes;
    spares.remove(job.request);
    trimSpares();
    Threads.daemon("plan-" + job.request).start(() -> run(job, asked));
    return job.reply(job.status.read(), poll);
  }

  private Job remember(Job job) {
    if (jobs.size() >= MAX_REMEMBERED_REQUESTS) {
      jobs.values().stream()
          .filter(old -> !old.isOpen())
          .findFirst()
          .ifPresent(old -> jobs.remove(old.request));
    }
    jobs.put(job.request, job);
    return job;
  }

  private Optional<RequestState> refusalAsLastPlanner(String request) {
    SortedSet<String> had = takeovers.plannersOf(request);
    SortedSet<String> warned = heapWarnings.plannersOf(request);
    warned.remove(node);
    had.remove(node);
    had.addAll(warned);
    return planners.mayExhaustTheLast(warned) || planners.mayEndTheLast(had)
        ? Optional.of(PlanJobClient.refusalAfterLosing(had))
        : Optional.empty();
  }

  private void run(Job job, PlanJob asked) {
    RequestState end;
    try {
      Question question = QuestionJson.read(asked.json());
      job.name = question.name();
      job.k = question.k();
      job.awaitConfirmation();
      var context =
          new AttemptLoop.Context(
              planners, standby, help, plannersHaveOwnCores, capacity, work, () -> closed);
      Optional<RequestState> refusal = refusalAsLastPlanner(job.request);
      end =
          refusal.isPresent()
              ? refusal.get()
              : new AttemptLoop(context, job, question, Standby.Key.of(job.request, asked)).run();
    } catch (InterruptedException | RuntimeException | Error e) {
      log.error("Request {} failed", job.request, e);
      end = new RequestState.Failed("the planner on %s failed: %s".formatted(node, e));
    }
    synchronized (jobs) {
      unpublished.ended(job.id, end instanceof RequestState.Published);
      largeBytes -= job.largeBytes;
      // An abandoned request gets no final state: a client that comes back starts it again.
      if (end instanceof RequestState.Published || !job.leases.isAbandoned()) {
        job.status.post(end);
      }
    }
  }
}
