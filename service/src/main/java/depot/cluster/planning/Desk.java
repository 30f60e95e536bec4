package depot.cluster.planning;

import com.fasterxml.jackson.annotation.JsonProperty;
import depot.client.format.QuestionJson;
import depot.cluster.archive.Listing;
import depot.cluster.wire.Wire;
import depot.plan.Progress;
import depot.plan.Question;
import depot.search.Deadline;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/// Where a planner node takes requests. It has one call, which starts a request unless it knows it
/// already and says how it stands; so anyone may ask, at any time, and a planner that has restarted
/// simply starts again.
public final class Desk {
  static final String METHOD = "plans.enquire";

  /// How long a call is held in the hope of a final answer.
  static final Duration HOLD = Duration.ofMillis(250);

  private static final Logger log = LoggerFactory.getLogger(Desk.class);
  private static final int MOST_OPEN = 32;
  private static final int MOST_REMEMBERED = 1_000;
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
        Question question,
        Deadline deadline,
        long heapBytes,
        Consumer<Progress> progress);
  }

  /// What to do about a request.
  enum Wish {
    @JsonProperty("start-if-idle")
    START_IF_IDLE,
    @JsonProperty("start")
    START,
    @JsonProperty("withdraw")
    WITHDRAW
  }

  record Enquiry(String request, Asked question, double secondsElapsed, Wish wish) {
    Enquiry {
      Objects.requireNonNull(request, "request");
      Objects.requireNonNull(question, "question");
      Objects.requireNonNull(wish, "wish");
    }
  }

  private final Semaphore bulkRoom = new Semaphore(Requests.MOST_BULK_BYTES);
  private final String node;
  private final Capacity capacity;
  private final Work work;
  private final LongSupplier nanoClock;
  private final SequencedMap<String, Bulletin> requests = new LinkedHashMap<>();

  private volatile boolean closed;

  public Desk(String node, Capacity capacity, Work work, LongSupplier nanoClock) {
    this.node = node;
    this.capacity = capacity;
    this.work = work;
    this.nanoClock = nanoClock;
  }

  public void serve(Wire wire) {
    JsonMapper json = JsonMapper.shared();
    wire.handle(
        METHOD,
        in -> {
          RequestState state = answer(json.readValue(in, Enquiry.class));
          return json.writeValueAsBytes(closed ? null : state);
        });
  }

  /// A node that is shutting down fails its plans. From now on it denies knowing any request, so
  /// they are taken over as they would be if it had died.
  public void close() {
    closed = true;
  }

  /// Takes a request and its answer through their formats.
  public static void rehearse(Question question, Listing answer) {
    JsonMapper json = JsonMapper.shared();
    var enquiry = new Enquiry("", Asked.of(question), 0, Wish.START);
    QuestionJson.read(
        json.readValue(json.writeValueAsBytes(enquiry), Enquiry.class).question().json());
    for (RequestState state :
        List.of(
            new RequestState.Working("", new Progress(0, 0, 0)),
            new RequestState.Published(answer))) {
      json.readValue(json.writeValueAsBytes(state), RequestState.class);
    }
  }

  private @Nullable RequestState answer(Enquiry enquiry) throws InterruptedException {
    Bulletin bulletin;
    synchronized (requests) {
      bulletin = requests.get(enquiry.request());
      if (bulletin == null || isAskedAgain(enquiry, bulletin.read())) {
        requests.remove(enquiry.request());
        return admit(enquiry);
      }
    }
    if (enquiry.wish() == Wish.WITHDRAW) {
      bulletin.post(new RequestState.Withdrawn());
    }
    return bulletin.readAfter(HOLD);
  }

  /// A refusal that said to try again is kept only for those who follow the request. To be asked to
  /// place it is that next try.
  private static boolean isAskedAgain(Enquiry enquiry, RequestState state) {
    return enquiry.wish() == Wish.START_IF_IDLE
        && (state instanceof RequestState.Busy
            || state instanceof RequestState.Unavailable
            || state instanceof RequestState.Failed);
  }

  /// Null if the question was withheld, and is needed.
  private @Nullable RequestState admit(Enquiry enquiry) {
    if (enquiry.wish() == Wish.WITHDRAW) {
      return remember(enquiry.request(), new RequestState.Withdrawn()).read();
    }
    if (enquiry.question().json().length == 0) {
      return null;
    }
    int bulk = enquiry.question().bulk();
    long open = requests.values().stream().filter(bulletin -> !bulletin.hasEnded()).count();
    if (open >= (enquiry.wish() == Wish.START ? MOST_OPEN : 1)
        || bulkRoom.availablePermits() < bulk) {
      return new RequestState.Busy("%s is working on %s plans".formatted(node, open));
    }
    Question question = QuestionJson.read(enquiry.question().json());
    Bulletin bulletin = remember(enquiry.request(), new RequestState.Working(node, null));
    Deadline deadline =
        Deadline.after(question.seconds(), nanoClock)
            .begunAgo(enquiry.secondsElapsed())
            .orWhen(bulletin::hasEnded);
    String request = enquiry.request();
    bulkRoom.acquireUninterruptibly(bulk);
    Thread.ofPlatform()
        .daemon()
        .name("plan-" + request)
        .start(() -> {
          RequestState end = run(request, question, deadline, bulletin);
          bulkRoom.release(bulk);
          bulletin.post(end);
        });
    return bulletin.read();
  }

  private Bulletin remember(String request, RequestState state) {
    if (requests.size() >= MOST_REMEMBERED) {
      requests.values().stream()
          .filter(Bulletin::hasEnded)
          .findFirst()
          .ifPresent(requests.values()::remove);
    }
    var bulletin = new Bulletin(state);
    requests.put(request, bulletin);
    return bulletin;
  }

  private RequestState run(
      String request, Question question, Deadline deadline, Bulletin bulletin) {
    try {
      Optional<Capacity.Seat> granted =
          capacity.await(question, deadline, deadline.extendedBy(QUEUEING_SECONDS_PAST_DEADLINE));
      if (granted.isEmpty()) {
        return new RequestState.Busy(
            node + " was busy with other plans for all of this one's time");
      }
      try (Capacity.Seat seat = granted.get()) {
        double least = Math.min(LATE_SHARE * question.seconds(), LATE_LIMIT_SECONDS);
        return work.answer(
            request,
            question.withThreads(seat.threads()),
            deadline.secondsLeft() >= least ? deadline : endingIn(deadline, least),
            seat.heapBytes(),
            progress -> bulletin.post(new RequestState.Working(node, progress)));
      }
    } catch (InterruptedException | RuntimeException | Error e) {
      log.error("Request {} failed: {}", request, question, e);
      return new RequestState.Failed("the planner on %s failed: %s".formatted(node, e));
    }
  }

  private static Deadline endingIn(Deadline deadline, double seconds) {
    long endNanos = deadline.fromNow(seconds).endNanos();
    return new Deadline(deadline.clock(), deadline.startNanos(), endNanos, deadline.cancelled());
  }
}
