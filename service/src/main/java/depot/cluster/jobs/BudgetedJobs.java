package depot.cluster.jobs;

import depot.cluster.archive.Requester;
import depot.cluster.roads.LoadedMaps;
import depot.cluster.rpc.Backoff;
import depot.cluster.tree.Reach;
import depot.cut.RefusalDeadline;
import depot.plan.ByRoad;
import depot.plan.PlanHeap;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.planner.DraftHandover;
import depot.planner.HelpingPlanners;
import depot.query.HeapBudget;
import depot.runtime.Starvation;
import depot.search.Deadline;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Gives a question its share of the node's heap, and the road map that it names, for as long as it
/// is worked on. One that does not fit is refused.
public final class BudgetedJobs implements PlanJobServer.Work {
  /// A plan waits, rather than search with less than this part of its slot's share.
  private static final int MIN_SLOT_SHARE_DIVISOR = 4;

  /// See [ClusterRoads#lease].
  public interface Maps {
    LoadedMaps.Lease lease(String reference, int searches, long otherBytes, Deadline deadline)
        throws IOException, InterruptedException;
  }

  private final HeapBudget budget;
  private final HeapWatchdog watchdog;
  private final Maps maps;
  private final PlanJobServer.Work inner;
  private volatile Consumer<String> fullHeapListener = _ -> {};

  public BudgetedJobs(Maps maps, PlanJobServer.Work inner) {
    this(HeapBudget.OF_PROCESS, HeapWatchdog.OF_PROCESS, maps, inner);
  }

  BudgetedJobs(HeapBudget budget, HeapWatchdog watchdog, Maps maps, PlanJobServer.Work inner) {
    this.budget = budget;
    this.watchdog = watchdog;
    this.maps = maps;
    this.inner = inner;
  }

  /// @param question with its road map
  /// @param searchBytes by which its searches size their nets
  /// @param bytes all that it has taken from the budget
  private record Grant(Question question, long searchBytes, long bytes, Runnable release) {}

  @Override
  public Reach reach() {
    return inner.reach();
  }

  @Override
  public void onFullHeap(Consumer<String> listener) {
    fullHeapListener = listener;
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
    Deadline limit = RefusalDeadline.of(deadline, question.seconds()).deadline();
    return new PlanJobServer.Attempts() {
      private PlanJobServer.@Nullable Attempts attempts;

      @Override
      public Optional<RequestState> next() {
        if (attempts == null) {
          Grant grant;
          try {
            grant = awaitGrant(question, heapBytes, limit);
          } catch (IllegalArgumentException refused) {
            return Optional.of(new RequestState.Unanswerable(String.valueOf(refused.getMessage())));
          } catch (IOException failure) {
            return Optional.of(
                new RequestState.Unavailable(String.valueOf(failure.getMessage()), List.of()));
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.of(
                new RequestState.Unavailable("the request was cancelled", List.of()));
          }
          // The nightly plan is stopped last.
          HeapWatchdog.Watch watch =
              watchdog.watch(
                  requester == Requester.USER ? grant.bytes : 0,
                  deadline,
                  () -> fullHeapListener.accept(request));
          attempts =
              new Watched(
                  grant,
                  watch,
                  () ->
                      inner.begin(
                          request,
                          requester,
                          grant.question,
                          watch.deadline(),
                          grant.searchBytes,
                          progress,
                          handover));
        }
        return attempts.next();
      }

      @Override
      public void close() {
        if (attempts != null) {
          attempts.close();
        }
      }
    };
  }

  /// It does not wait for memory, and stops at once if the heap runs out.
  @Override
  public HelpingPlanners.Ending help(PlanJobServer.Help help) {
    Question question = help.task().question();
    // The rest is for a question that comes while this search stops, or that takes it over.
    long spare = budget.availableBytes() - help.heapBytes() / MIN_SLOT_SHARE_DIVISOR;
    long bytes = Math.max(PlanHeap.leastBytes(question), Math.min(spare, help.heapBytes()));
    HeapBudget.Share<Question> share = budget.tryTake(bytes, question).orElse(null);
    if (share == null) {
      return HelpingPlanners.Ending.GIVEN_UP;
    }
    try (share;
        HeapWatchdog.Watch watch = watchdog.watch(Long.MAX_VALUE, help.deadline(), () -> {})) {
      return inner.help(
          new PlanJobServer.Help(
              help.request(),
              help.task(),
              help.focus(),
              help.isFirstInZone(),
              watch.deadline().orWhen(watch::isHurried),
              Math.min(bytes, help.heapBytes()),
              help.seed(),
              help.drafts()));
    }
  }

  /// The attempts at a question that has its memory.
  private final class Watched implements PlanJobServer.Attempts {
    private final Grant grant;
    private final HeapWatchdog.Watch watch;
    private final Supplier<PlanJobServer.Attempts> begin;
    private PlanJobServer.@Nullable Attempts attempts;

    Watched(Grant grant, HeapWatchdog.Watch watch, Supplier<PlanJobServer.Attempts> begin) {
      this.grant = grant;
      this.watch = watch;
      this.begin = begin;
    }

    @Override
    public Optional<RequestState> next() {
      if (attempts == null) {
        attempts = begin.get();
      }
      Optional<RequestState> end = attempts.next();
      boolean failedForHeap =
          end.isEmpty()
              ? watch.isStopped()
              : watch.isHurried() && end.get() instanceof RequestState.Unavailable;
      if (!failedForHeap) {
        return end;
      }
      return Optional.of(
          new RequestState.Unanswerable(
              "this took more than the planner's heap of %s MB had free, and was stopped. Give the planners %s MB or more, or ask for fewer sites or values of k"
                  .formatted(budget.heapBytes() >> 20, 2 * (budget.heapBytes() >> 20))));
    }

    @Override
    public void close() {
      try (watch) {
        if (attempts != null) {
          attempts.close();
        }
      } finally {
        grant.release.run();
      }
    }
  }

  private Grant awaitGrant(Question question, long slotBytes, Deadline limit)
      throws IOException, InterruptedException {
    var backoff = new Backoff(Starvation.OF_PROCESS::stretch, limit.clock());
    while (true) {
      try {
        return grant(question, slotBytes, limit);
      } catch (IOException failure) {
        if (!backoff.await(limit)) {
          throw failure;
        }
      }
    }
  }

  /// Beyond what it needs, a plan gets as much of its slot's share as is free.
  private Grant grant(Question question, long slotBytes, Deadline limit)
      throws IOException, InterruptedException {
    long least = PlanHeap.leastBytes(question);
    ByRoad rule = question.rules().find(ByRoad.class).orElse(null);
    if (rule != null) {
      LoadedMaps.Lease lease = maps.lease(rule.hash(), question.forEachK().size(), least, limit);
      ByRoad onMap =
          ByRoad.on(lease.map())
              .withDirection(rule.direction())
              .withOffMapSkipped(rule.skipsOffMap());
      return new Grant(question.withRoads(onMap), slotBytes, lease.bytes(), lease::close);
    }
    budget.requireCapacity(least, "ask for fewer sites, candidates or values of k");
    long bytes =
        Math.max(
            least,
            Math.clamp(budget.availableBytes(), slotBytes / MIN_SLOT_SHARE_DIVISOR, slotBytes));
    HeapBudget.Share<Question> share =
        budget.tryTake(bytes, question).orElseThrow(LoadedMaps::heapIsHeld);
    return new Grant(question, Math.min(bytes, slotBytes), bytes, share::close);
  }
}
