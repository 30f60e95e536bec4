package depot.query;

import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.FormatLevel;
import depot.plan.Plan;
import depot.search.Deadline;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;

/// All that a planner knows of the drops, whether files hold them or a cluster. Safe to call from
/// several threads.
///
/// A partition that cannot be reached in time is left out of the returned coverage and is no error
/// here. The planner alone decides what is missing, by comparing with [#partitions].
public interface DropSource {
  Space space();

  /// Every partition that a complete plan must cover.
  SortedSet<Integer> partitions();

  /// Tries to learn of partitions that have been added, which may take a call.
  default void refreshPartitions() {}

  /// The partitions, refreshed first if they lack any of these.
  default SortedSet<Integer> partitionsExpecting(Collection<Integer> expected) {
    if (!partitions().containsAll(expected)) {
      refreshPartitions();
    }
    return partitions();
  }

  /// Whether a later cut may hold drops that an earlier one lacks.
  default boolean acceptsWrites() {
    return false;
  }

  /// The greatest [FormatLevel] of a query that may be asked. It never falls.
  default int formatLevel() {
    return FormatLevel.RELEASE_0_5;
  }

  /// A cut: each partition's version, including every batch acknowledged before this call. Returns
  /// as soon as all have answered.
  Coverage pin(Deadline deadline);

  /// A cut of some partitions, which should not wait for the others.
  default Coverage pin(SortedSet<Integer> wanted, Deadline deadline) {
    return pin(deadline).restrictedTo(wanted);
  }

  /// The partitions that have missed every pin for this long, whichever plans asked. Only a hint as
  /// to how long they are worth waiting for.
  default Set<Integer> absentFor(double seconds) {
    return Set.of();
  }

  /// Partitions whose pins are late, but which are known to have a leader that can be reached.
  default Set<Integer> onlySlow() {
    return Set.of();
  }

  /// Runs a query on each partition of a cut, once, at exactly the cut's version. On a cluster it
  /// stops on every node when the deadline passes or is cancelled, or the thread is interrupted.
  <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline);

  /// The same, but a partition with no reachable replica is left out as early as `retryUntil`. One
  /// that is known to be at work has until the deadline: to give up on a heavy query would only
  /// start it again.
  default <R> CoveredResult<R> ask(
      Coverage cut, PartitionQuery<R> query, Deadline retryUntil, Deadline deadline) {
    return ask(cut, query, retryUntil);
  }

  /// Begins a [WeightedQuery], so that it costs no time beside an audit. The answer is empty if the
  /// source cannot say.
  default CompletableFuture<Optional<Boolean>> isWeighted(Coverage cut, Deadline deadline) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /// Says that a plan waits for nothing but its queries on this cut. On a cluster they then go
  /// ahead of the summaries that its search has left running.
  default void expectFinalAudit(Coverage cut) {}

  /// The bytes that have crossed the network on behalf of this object, in the whole tree.
  long bytesMoved();

  /// Those of them that asked for nets or brought them.
  default long summaryBytesMoved() {
    return 0;
  }

  /// The node that has been slowest since the last call, if the drops are on nodes.
  default Optional<Plan.NodeTime> takeSlowestNode() {
    return Optional.empty();
  }
}
