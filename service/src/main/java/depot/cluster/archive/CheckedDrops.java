package depot.cluster.archive;

import depot.cluster.archive.PartitionRecords.Snapshot;
import depot.cluster.membership.MissingPartitions;
import depot.cluster.partition.Marks;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.planner.PlanOutcome;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/// One request's view of the drops, in which a partition is missing if a [Comparison] says so.
///
/// Nearly always none is, so a pin does not wait to find out. The records are read beside the pin,
/// and compared with its cut beside the audit; only the [ArchivePublisher] needs the result. If the
/// cut proves to hold a missing partition, the planner [starts again][#mustRestart], and its pins
/// then wait, and leave such partitions out.
public final class CheckedDrops implements DropSource {
  /// @param comparison empty if the catalog did not answer
  private record Check(Coverage cut, CompletableFuture<Optional<Comparison>> comparison) {}

  private static final CompletableFuture<Set<Integer>> NONE_OUTDATED =
      CompletableFuture.completedFuture(Set.of());

  private final RecordCheck records;
  private final DropSource drops;

  /// Never grows between a pin and its plan, which would then be partial without leave.
  private volatile SortedSet<Integer> partitions;

  /// For each partition, what [RecordCheck#pinnedByOldMap] says of the last pin to ask for it.
  private final Map<Integer, CompletableFuture<Set<Integer>>> outdated = new ConcurrentHashMap<>();

  private volatile boolean pinsWait;
  private volatile boolean mustRestart;
  private volatile @Nullable Check last;

  /// The last for which a pin has waited.
  private volatile Comparison known = new Comparison(Snapshot.NONE, Coverage.NONE, Marks.NONE);

  public CheckedDrops(RecordCheck records, DropSource drops) {
    this.records = records;
    this.drops = drops;
    this.partitions = drops.partitions();
  }

  @Override
  public Coverage pin(Deadline deadline) {
    partitions = openOrLost();
    return pin(partitions(), deadline);
  }

  @Override
  public Coverage pin(SortedSet<Integer> wanted, Deadline deadline) {
    boolean waits = pinsWait;
    CompletableFuture<Optional<Snapshot>> read = read();
    var open = new TreeSet<>(wanted);
    open.retainAll(drops.partitions());
    int knownSplits = records.knownSplits();
    Coverage pinned = drops.pin(open, deadline);
    CompletableFuture<Set<Integer>> byOldMap =
        read.thenApplyAsync(
            snapshot ->
                snapshot
                    .map(it -> records.pinnedByOldMap(pinned, knownSplits, it))
                    .orElseGet(pinned::partitions),
            Thread::startVirtualThread);
    pinned.partitions().forEach(partition -> outdated.put(partition, byOldMap));
    Check check = compare(pinned, read);
    last = check;
    if (!waits) {
      var _ = check.comparison().thenAccept(found -> found.ifPresent(this::restartIfMissing));
      return pinned;
    }
    await(check, Timeouts.CALL).ifPresent(found -> known = found);
    SortedSet<Integer> kept = pinned.partitions();
    kept.removeAll(known.missing());
    Coverage cut = pinned.restrictedTo(kept);
    last = new Check(cut, check.comparison());
    return cut;
  }

  private synchronized void restartIfMissing(Comparison found) {
    if ((!Collections.disjoint(found.missing(), found.compared().partitions())
            || !partitions.containsAll(found.lacking().partitions()))
        && !pinsWait) {
      pinsWait = true;
      known = found;
      mustRestart = true;
    }
  }

  private CompletableFuture<Optional<Snapshot>> read() {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return Optional.of(records.readForPlan(PlanChain.MAX_CUT_AGE));
          } catch (ArchiveUnavailableException _) {
            return Optional.empty();
          }
        },
        Thread::startVirtualThread);
  }

  private Check compare(Coverage cut, CompletableFuture<Optional<Snapshot>> read) {
    Deadline useful = Timeouts.after(PlanChain.MAX_CUT_AGE);
    return new Check(
        cut,
        read.thenApplyAsync(
            snapshot ->
                snapshot.map(it -> records.compare(cut, it, useful).without(outdatedIn(cut))),
            Thread::startVirtualThread));
  }

  private Set<Integer> outdatedIn(Coverage cut) {
    SortedSet<Integer> found = cut.partitions();
    found.removeIf(it -> !outdated.getOrDefault(it, NONE_OUTDATED).join().contains(it));
    return found;
  }

  /// Also begins to compare the cut, which was pinned just now, unless that has begun.
  @Override
  public void expectFinalAudit(Coverage cut) {
    var _ = checkOf(cut);
    drops.expectFinalAudit(cut);
  }

  private Check checkOf(Coverage cut) {
    Check check = last;
    if (check == null || !Marks.of(check.cut()).equals(Marks.of(cut))) {
      check = compare(cut, read());
      last = check;
    }
    return check;
  }

  /// Empty if the catalog does not answer in time.
  Optional<Comparison> comparisonOf(Coverage cut, Duration timeout) {
    Optional<Comparison> found = await(checkOf(cut), timeout);
    found.ifPresent(this::restartIfMissing);
    return found;
  }

  private static Optional<Comparison> await(Check check, Duration timeout) {
    try {
      return check.comparison().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      return Optional.empty();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    } catch (ExecutionException bug) {
      throw new IllegalStateException(bug.getCause());
    }
  }

  /// Whether the planner is working on a cut that holds a missing partition.
  public boolean mustRestart() {
    return mustRestart;
  }

  /// Whether to ask the planner again. It may have found no answer, such as no drop at all, before
  /// its cut had been compared, or without partitions that have been added.
  public boolean restartsAfter(PlanOutcome outcome) {
    Check check = last;
    if (outcome instanceof PlanOutcome.Unanswerable && check != null) {
      await(check, Timeouts.CALL).ifPresent(this::restartIfMissing);
      int seen = partitions.size();
      refreshPartitions();
      if (partitions.size() > seen) {
        mustRestart = true;
      }
    }
    return takeRestart() && !(outcome instanceof PlanOutcome.Issued);
  }

  private synchronized boolean takeRestart() {
    boolean due = mustRestart;
    mustRestart = false;
    if (due) {
      partitions = openOrLost();
    }
    return due;
  }

  /// The planner takes every partition that a pin lacks for one that is down.
  public PlanOutcome withTrueReason(PlanOutcome outcome) {
    if (!(outcome instanceof PlanOutcome.Unavailable(String _, List<Integer> missing))) {
      return outcome;
    }
    var silent = new TreeSet<>(missing);
    var reasons = new ArrayList<String>();
    for (MissingPartitions cause : known.causesAmong(Set.copyOf(missing))) {
      reasons.add(cause.detail());
      cause.partitions().forEach(silent::remove);
    }
    if (reasons.isEmpty()) {
      return outcome;
    } else if (!silent.isEmpty()) {
      reasons.add("partitions %s are unavailable: see 'depot status'".formatted(silent));
    }
    return new PlanOutcome.Unavailable(String.join(". Also, ", reasons), missing);
  }

  @Override
  public Set<Integer> absentFor(double seconds) {
    var absent = new HashSet<>(drops.absentFor(seconds));
    absent.addAll(known.missing());
    return absent;
  }

  @Override
  public Set<Integer> onlySlow() {
    var slow = new HashSet<>(drops.onlySlow());
    slow.removeAll(known.missing());
    return slow;
  }

  @Override
  public Space space() {
    return drops.space();
  }

  @Override
  public SortedSet<Integer> partitions() {
    return new TreeSet<>(partitions);
  }

  @Override
  public void refreshPartitions() {
    drops.refreshPartitions();
    partitions = openOrLost();
  }

  private SortedSet<Integer> openOrLost() {
    var all = new TreeSet<>(drops.partitions());
    all.addAll(known.lacking().partitions());
    return all;
  }

  @Override
  public boolean acceptsWrites() {
    return drops.acceptsWrites();
  }

  @Override
  public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
    return drops.ask(cut, query, deadline);
  }

  @Override
  public <R> CoveredResult<R> ask(
      Coverage cut, PartitionQuery<R> query, Deadline retryUntil, Deadline deadline) {
    return drops.ask(cut, query, retryUntil, deadline);
  }

  @Override
  public int formatLevel() {
    return drops.formatLevel();
  }

  @Override
  public CompletableFuture<Optional<Boolean>> isWeighted(Coverage cut, Deadline deadline) {
    return drops.isWeighted(cut, deadline);
  }

  @Override
  public long bytesMoved() {
    return drops.bytesMoved();
  }

  @Override
  public long summaryBytesMoved() {
    return drops.summaryBytesMoved();
  }

  @Override
  public Optional<Plan.NodeTime> takeSlowestNode() {
    return drops.takeSlowestNode();
  }
}
