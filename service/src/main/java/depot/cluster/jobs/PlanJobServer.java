package depot.cluster.jobs;

import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Requester;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.PackedMessage;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.formats.QuestionJson;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.runtime.Threads;
import depot.search.Deadline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Where a planner node takes requests. Its main call starts a request unless it knows it already,
/// and says how it stands; so anyone may ask, at any time, and a planner that has restarted simply
/// starts again. A request that nobody waits for any longer (see [Leases]) is stopped and
/// forgotten.
public final class PlanJobServer {
  /// The question may be tens of megabytes, so it is sent as the payload.
  static final RpcMethod<Enquiry, EnquiryReply> POLL =
      new RpcMethod<>(
          "plans.poll",
          MessageCodec.packed(Enquiry.class)
              .as(
                  message -> message.header().withJson(message.copyOfPayload()),
                  poll -> PackedMessage.of(poll.withJson(new byte[0]), poll.question().json())),
          MessageCodec.json(EnquiryReply.class));

  static final RpcMethod<RpcMethod.Empty, OpenRequest[]> LIST =
      RpcMethod.of("plans.list-requests", OpenRequest[].class);

  private static final Logger log = LoggerFactory.getLogger(PlanJobServer.class);
  private static final int MAX_OPEN_REQUESTS = 32;
  private static final int MAX_REMEMBERED_REQUESTS = 1_000;
  private static final double QUEUEING_SECONDS_PAST_DEADLINE = 5;

  /// A plan that starts late, after a wait for a seat, is better a little later still than with no
  /// search at all. It gets this share of its seconds, up to the limit.
  private static final double LATE_SHARE = 0.75;

  private static final double LATE_LIMIT_SECONDS = 1.5;

  /// Answers a question, and publishes the plan under the request's id. Returns a final state.
  @FunctionalInterface
  public interface Work {
    RequestState answer(
        String request,
        Requester requester,
        Question question,
        Deadline deadline,
        long heapBytes,
        Consumer<PlanProgress> progress);
  }

  /// What to do about a request.
  enum Wish {
    @JsonProperty("start-if-idle")
    START_IF_IDLE,
    @JsonProperty("start")
    START,
    /// The follower's client has left.
    @JsonProperty("release")
    RELEASE,
    @JsonProperty("withdraw")
    WITHDRAW
  }

  /// @param follower the caller's unique id
  /// @param detached the request goes on whether or not the caller calls again
  record Enquiry(
      String request,
      PlanJob question,
      double secondsElapsed,
      Wish wish,
      String follower,
      boolean detached) {
    private Enquiry withJson(byte[] json) {
      var job = new PlanJob(json, question.seconds(), question.requester());
      return new Enquiry(request, job, secondsElapsed, wish, follower, detached);
    }
  }

  /// @param state empty if this planner does not have the request, and has not started it
  /// @param joined another client started the request
  record EnquiryReply(Optional<RequestState> state, boolean joined) {
    static final EnquiryReply UNKNOWN = new EnquiryReply(Optional.empty(), false);

    static EnquiryReply of(RequestState state, boolean joined) {
      return new EnquiryReply(Optional.of(state), joined);
    }
  }

  /// One request on this planner. It keeps no question, which may be large, once it has ended.
  private final class Job {
    final String request;
    final Requester requester;
    final String firstFollower;
    final double seconds;
    final int bulkBytes;
    final JobStatus bulletin = new JobStatus(new RequestState.Working(node, null));
    final Leases leases;
    final Deadline deadline;
    volatile @Nullable String name;
    volatile int k;
    volatile int threads;

    Job(Enquiry first) {
      request = first.request();
      requester = first.question().requester();
      firstFollower = first.follower();
      seconds = first.question().seconds();
      bulkBytes = first.question().bulk();
      Deadline asked = Deadline.after(seconds, nanoClock).begunAgo(first.secondsElapsed());
      leases = new Leases(asked);
      leases.renew(first.follower(), first.detached());
      deadline = asked.orWhen(() -> !isOpen());
    }

    boolean isOpen() {
      return !bulletin.hasEnded() && !leases.isAbandoned();
    }

    OpenRequest describe() {
      return new OpenRequest(
          request, node, requester, name, k, seconds, deadline.secondsElapsed(), threads);
    }
  }

  private final String node;
  private final PlannerCapacity capacity;
  private final Work work;
  private final LongSupplier nanoClock;

  /// Also the lock for [#bulkBytes].
  private final SequencedMap<String, Job> jobs = new LinkedHashMap<>();

  /// Of the large questions whose threads have not ended.
  private long bulkBytes;

  private volatile boolean closed;

  public PlanJobServer(String node, PlannerCapacity capacity, Work work, LongSupplier nanoClock) {
    this.node = node;
    this.capacity = capacity;
    this.work = work;
    this.nanoClock = nanoClock;
  }

  public void serve(Peers peers) {
    peers.serve(
        POLL,
        (enquiry, deadline) -> {
          EnquiryReply reply = answer(enquiry, deadline);
          return closed ? EnquiryReply.UNKNOWN : reply;
        });
    peers.serve(LIST, (_, _) -> openRequests());
  }

  /// A node that is shutting down fails its plans. From now on it denies knowing any request, so
  /// they are taken over as they would be if it had died.
  public void close() {
    closed = true;
  }

  /// Takes a request and its answer through their formats.
  public static void rehearse(Question question, PlanListing answer) {

    var enquiry = new Enquiry("", PlanJob.of(question, Requester.USER), 0, Wish.START, "", false);
    QuestionJson.read(POLL.request().decode(POLL.request().encode(enquiry)).question().json());
    for (RequestState state :
        List.of(
            new RequestState.Working("", new PlanProgress(0, 0, 0)),
            new RequestState.Published(answer))) {
      var _ = POLL.reply().decode(POLL.reply().encode(EnquiryReply.of(state, false)));
    }
  }

  private OpenRequest[] openRequests() {
    synchronized (jobs) {
      return jobs.values().stream()
          .filter(Job::isOpen)
          .map(Job::describe)
          .toArray(OpenRequest[]::new);
    }
  }

  private EnquiryReply answer(Enquiry enquiry, Deadline deadline) throws InterruptedException {
    Job job;
    synchronized (jobs) {
      job = jobs.get(enquiry.request());
      if (enquiry.wish() == Wish.RELEASE) {
        if (job != null) {
          job.leases.release(enquiry.follower());
        }
        return EnquiryReply.UNKNOWN;
      }
      if (enquiry.wish() == Wish.WITHDRAW) {
        return withdraw(enquiry, job);
      }
      if (job == null || !join(enquiry, job)) {
        jobs.remove(enquiry.request());
        return admit(enquiry);
      }
    }
    RequestState state = job.bulletin.readAfter(Timeouts.within(deadline, Timeouts.LONG_POLL));
    return job.leases.isAbandoned() && !job.bulletin.hasEnded()
        ? EnquiryReply.UNKNOWN
        : EnquiryReply.of(state, !job.firstFollower.equals(enquiry.follower()));
  }

  /// Even an unknown request is remembered, since this planner might be asked to take it over.
  private EnquiryReply withdraw(Enquiry enquiry, @Nullable Job known) {
    Job job = known == null ? remember(new Job(enquiry)) : known;
    job.bulletin.post(new RequestState.Withdrawn());
    return EnquiryReply.of(job.bulletin.read(), known != null);
  }

  /// False if the request must start again. A refusal is kept only for those who follow the
  /// request: to be asked to place it is a new try.
  private static boolean join(Enquiry enquiry, Job job) {
    return switch (job.bulletin.read()) {
      case RequestState.Working _ -> job.leases.renew(enquiry.follower(), enquiry.detached());
      case RequestState.Published _, RequestState.Withdrawn _ -> true;
      case RequestState.Refusal _ -> enquiry.wish() != Wish.START_IF_IDLE;
    };
  }

  /// Cannot start a request whose question was left out. The limits hold for each priority apart,
  /// so what-ifs cannot shut the nightly plan out.
  private EnquiryReply admit(Enquiry enquiry) {
    PlanJob asked = enquiry.question();
    if (asked.json().length == 0) {
      return EnquiryReply.UNKNOWN;
    }
    List<Job> open = jobs.values().stream().filter(Job::isOpen).toList();
    boolean full =
        open.stream().filter(job -> job.requester == asked.requester()).count() >= MAX_OPEN_REQUESTS
            || (asked.requester() != Requester.SCHEDULE
                && bulkBytes + asked.bulk() > PlanRequests.MAX_BULK_BYTES);
    if (full || (enquiry.wish() == Wish.START_IF_IDLE && !open.isEmpty())) {
      String reason = "%s is working on %s plans".formatted(node, open.size());
      return EnquiryReply.of(new RequestState.Busy(reason), false);
    }
    Job job = remember(new Job(enquiry));
    bulkBytes += job.bulkBytes;
    Threads.daemon("plan-" + job.request).start(() -> run(job, asked));
    return EnquiryReply.of(job.bulletin.read(), false);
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

  private void run(Job job, PlanJob asked) {
    RequestState end;
    try {
      Question question = QuestionJson.read(asked.json());
      job.name = question.name();
      job.k = question.k();
      end = runUntilNotPreempted(job, question);
    } catch (InterruptedException | RuntimeException | Error e) {
      log.error("Request {} failed", job.request, e);
      end = new RequestState.Failed("the planner on %s failed: %s".formatted(node, e));
    }
    synchronized (jobs) {
      bulkBytes -= job.bulkBytes;
      // An abandoned request has no end to tell: a follower that comes back starts it again.
      if (end instanceof RequestState.Published || !job.leases.isAbandoned()) {
        job.bulletin.post(end);
      }
    }
  }

  /// A pre-empted plan queues again, and starts over with the time that it has left.
  private RequestState runUntilNotPreempted(Job job, Question question)
      throws InterruptedException {
    Deadline timeout = job.deadline.extendedBy(QUEUEING_SECONDS_PAST_DEADLINE);
    while (job.isOpen()) {
      Optional<PlannerCapacity.Seat> granted =
          capacity.await(question, job.requester, job.deadline, timeout);
      if (granted.isEmpty()) {
        break;
      }
      try (PlannerCapacity.Seat seat = granted.get()) {
        RequestState end = runIn(seat, job, question);
        if (end instanceof RequestState.Published || !seat.isPreempted()) {
          return end;
        }
      }
      log.info("Request {} was pre-empted, and is queued again", job.request);
      job.threads = 0;
      job.bulletin.post(new RequestState.Working(node, null));
    }
    return new RequestState.Busy(
        node + " was busy with other plans for all of this one's time. See GET /v1/requests");
  }

  private RequestState runIn(PlannerCapacity.Seat seat, Job job, Question question) {
    job.threads = seat.threads();
    Deadline deadline = job.deadline.orWhen(seat::isPreempted);
    double least = Math.min(LATE_SHARE * question.seconds(), LATE_LIMIT_SECONDS);
    return work.answer(
        job.request,
        job.requester,
        question.withThreads(seat.threads()),
        deadline.secondsLeft() >= least ? deadline : endingIn(deadline, least),
        seat.heapBytes(),
        progress -> job.bulletin.post(new RequestState.Working(node, progress)));
  }

  private static Deadline endingIn(Deadline deadline, double seconds) {
    long endNanos = deadline.fromNow(seconds).endNanos();
    return new Deadline(deadline.clock(), deadline.startNanos(), endNanos, deadline.cancelled());
  }
}
