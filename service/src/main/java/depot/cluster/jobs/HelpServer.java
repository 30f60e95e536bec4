package depot.cluster.jobs;

import depot.cluster.jobs.HelpCalls.Fetch;
import depot.cluster.jobs.HelpCalls.News;
import depot.cluster.jobs.HelpCalls.Start;
import depot.cluster.jobs.HelpCalls.State;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.Timeouts;
import depot.plan.Coverage;
import depot.planner.DraftHandover;
import depot.planner.HelpingPlanners.Ending;
import depot.planner.HelpingPlanners.OwnSearch;
import depot.planner.HelpingPlanners.Times;
import depot.planner.SearchDraft;
import depot.runtime.Threads;
import depot.search.Deadline;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Lets an idle planner search for another's question, one at a time. The search outlives the
/// planner that asked, so its successor loses nothing. It gives way to any other question here. See
/// journal/decisions/several-planners.md.
final class HelpServer {
  private static final Logger log = LoggerFactory.getLogger(HelpServer.class);

  /// A search that nobody asks about for this long is stopped and forgotten. A successor asks
  /// sooner.
  private static final double LEASE_SECONDS = 10;

  /// With less time, a search would not get beyond its summaries.
  private static final double MIN_SECONDS = 1.5;

  private final PlanJobServer.Work work;
  private final PlannerCapacity capacity;
  private final BooleanSupplier isIdle;
  private final LongSupplier nanoClock;
  private volatile @Nullable Search search;

  /// @param isIdle whether this planner has no question of its own, and could take one
  HelpServer(
      PlanJobServer.Work work,
      PlannerCapacity capacity,
      BooleanSupplier isIdle,
      LongSupplier nanoClock) {
    this.work = work;
    this.capacity = capacity;
    this.isIdle = isIdle;
    this.nanoClock = nanoClock;
  }

  void serve(Peers peers) {
    peers.serve(HelpCalls.START, (start, _) -> start(start));
    peers.serve(
        HelpCalls.FETCH,
        (fetch, deadline) -> {
          Search known = current().filter(it -> it.id.equals(fetch.search())).orElse(null);
          return known == null
              ? News.of(State.GIVEN_UP, 0, Optional.empty(), Optional.empty())
              : known.awaitNews(fetch, Timeouts.within(deadline, Timeouts.LONG_POLL));
        });
    peers.serve(
        HelpCalls.STOP,
        (id, _) -> {
          current().filter(it -> it.id.equals(id)).ifPresent(Search::discard);
          return true;
        });
  }

  /// Call it once a request has been admitted here.
  void giveWayTo(String request) {
    current().filter(it -> !it.start.request().equals(request)).ifPresent(it -> it.givesWay = true);
  }

  void withdraw(String request) {
    current().filter(it -> it.start.request().equals(request)).ifPresent(Search::discard);
  }

  void clear() {
    current().ifPresent(Search::discard);
  }

  boolean has(String request) {
    return current().filter(it -> it.start.request().equals(request)).isPresent();
  }

  Optional<OwnSearch> searchFor(String request, byte[] question, long earlierId) {
    return current()
        .filter(it -> it.start.isOfQuestion(request, question, earlierId))
        .map(it -> new OwnSearch(it.start.cut(), it.timesLeft()));
  }

  private Optional<Search> current() {
    return Optional.ofNullable(search).filter(it -> !it.isForgotten());
  }

  private synchronized String start(Start start) {
    Search old = current().orElse(null);
    if (old != null && old.start.hasSameTask(start)) {
      return old.id;
    }
    boolean isTaken =
        old != null
            && old.isRunning()
            && !(old.start.request().equals(start.request())
                && old.start.asker().equals(start.asker()));
    if (isTaken || start.seconds() < MIN_SECONDS || !isIdle.getAsBoolean()) {
      return "";
    }
    clear();
    var begun = new Search(start);
    search = begun;
    // A question that was admitted meanwhile has not seen this search.
    begun.givesWay |= !isIdle.getAsBoolean();
    Threads.daemon("help-" + start.request()).start(begun::run);
    return begun.id;
  }

  private final class Search implements DraftHandover {
    final String id = UUID.randomUUID().toString();
    final Start start;
    final Deadline deadline;
    volatile boolean givesWay;
    private volatile boolean discarded;
    private volatile Deadline lease = Deadline.after(LEASE_SECONDS, nanoClock);
    private volatile State state = State.SEARCHING;
    private @Nullable SearchDraft latest;
    private long version;

    Search(Start start) {
      this.start = start;
      this.deadline = Deadline.after(start.seconds(), nanoClock);
    }

    /// Of all the planners' searches for the task.
    Times timesLeft() {
      double elapsed = deadline.secondsElapsed();
      return new Times(
          Math.max(0, start.times().sitesSeconds() - elapsed),
          Math.max(0, start.times().boundSeconds() - elapsed));
    }

    boolean isRunning() {
      return state == State.SEARCHING && !givesWay;
    }

    boolean isForgotten() {
      if (!discarded && lease.passed()) {
        discarded = true;
      }
      return discarded;
    }

    synchronized void discard() {
      discarded = true;
      latest = null;
      notifyAll();
    }

    /// Its queries stop when it ends, since the plan's final audit needs the same nodes.
    void run() {
      Ending ending = Ending.GIVEN_UP;
      try {
        ending =
            work.help(
                new PlanJobServer.Help(
                    start.request(),
                    start.task(capacity.cores()),
                    start.focus(),
                    start.isFirstInZone().orElse(false),
                    deadline.orWhen(() -> !isRunning() || isForgotten()),
                    capacity.longSlotBytes(),
                    id.hashCode(),
                    this));
      } catch (RuntimeException | Error e) {
        if (isRunning() && !isForgotten()) {
          log.warn("The search for another planner's request {} failed", start.request(), e);
        }
      } finally {
        end(ending);
      }
    }

    private synchronized void end(Ending ending) {
      state = State.of(ending);
      version++;
      notifyAll();
    }

    @Override
    public Optional<SearchDraft> inherited() {
      return Optional.empty();
    }

    @Override
    public synchronized void offer(SearchDraft draft) {
      if (!discarded && !draft.equals(latest)) {
        latest = draft;
        version++;
        notifyAll();
      }
    }

    synchronized News awaitNews(Fetch fetch, Duration wait) throws InterruptedException {
      lease = Deadline.after(LEASE_SECONDS, nanoClock);
      if (version == fetch.knownVersion() && !discarded) {
        TimeUnit.NANOSECONDS.timedWait(this, wait.toNanos());
      }
      Optional<SearchDraft> draft =
          Optional.ofNullable(latest).filter(_ -> version != fetch.knownVersion());
      return News.of(
          discarded ? State.GIVEN_UP : state,
          version,
          draft.map(DraftUpdate.Sites::of),
          draft
              .map(it -> new DraftUpdate.Proof(Coverage.NONE, it.certificate()))
              .filter(proof ->
                  proof.certificate().lowerBound() > fetch.knownBound()
                      && proof.sizeBytes() <= Standby.MAX_BYTES));
    }
  }
}
