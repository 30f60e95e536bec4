package depot.cluster.archive;

import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.PartitionHost;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.plan.Coverage;
import depot.runtime.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntFunction;

/// Compares a plan's cut with the partitions as they are now. A version with another digest has
/// been used again, for other batches than those that were lost.
public final class LossCheck {
  private static final RpcMethod<Coverage.Entry[], Finding[]> COMPARE =
      RpcMethod.of("archive.compare-versions", Coverage.Entry[].class, Finding[].class);

  /// @param reused whether the partition has that version again. Otherwise it is still below it
  record Finding(int partition, long version, boolean reused) {}

  private final Peers peers;
  private final PartitionHost partitions;

  public LossCheck(Peers peers, PartitionHost partitions) {
    this.peers = peers;
    this.partitions = partitions;
    peers.serve(COMPARE, (entries, _) -> compare(entries));
  }

  private Finding[] compare(Coverage.Entry[] entries) throws ArchiveUnavailableException {
    var findings = new ArrayList<Finding>();
    for (Coverage.Entry covered : entries) {
      int partition = covered.partition();
      OptionalLong digest = partitions.digestAt(partition, covered.version());
      if (digest.isEmpty()) {
        requireBelow(covered);
      }
      if (digest.isEmpty() || digest.getAsLong() != covered.digest()) {
        findings.add(new Finding(partition, covered.version(), digest.isPresent()));
      }
    }
    return findings.toArray(Finding[]::new);
  }

  /// This replica may only be behind.
  private void requireBelow(Coverage.Entry covered) throws ArchiveUnavailableException {
    if (partitions
        .pin(covered.partition(), Timeouts.CALL)
        .filter(pinned -> pinned.entries().getFirst().version() < covered.version())
        .isEmpty()) {
      throw new ArchiveUnavailableException(
          "partition %s is behind".formatted(covered.partition()));
    }
  }

  /// False only if it is certain that no declared loss has taken a batch of this cut.
  ///
  /// @param replicas a node that holds each partition
  public boolean mayCoverLostBatches(Coverage cut, IntFunction<String> replicas) {
    try {
      return !ask(cut, partition -> Optional.of(replicas.apply(partition))).isEmpty();
    } catch (ArchiveUnavailableException _) {
      return true;
    }
  }

  private List<Finding> ask(Coverage cut, IntFunction<Optional<String>> leaders)
      throws ArchiveUnavailableException {
    var byLeader = new TreeMap<String, List<Coverage.Entry>>();
    for (Coverage.Entry entry : cut.entries()) {
      leaders
          .apply(entry.partition())
          .filter(_ -> entry.version() > 0)
          .ifPresent(node -> byLeader.computeIfAbsent(node, _ -> new ArrayList<>()).add(entry));
    }
    List<Optional<Finding[]>> answers =
        BoundedFanOut.map(
            List.copyOf(byLeader.entrySet()),
            asked ->
                peers.tryCall(
                    asked.getKey(),
                    COMPARE,
                    asked.getValue().toArray(Coverage.Entry[]::new),
                    Timing.Archive.COUNT_TIMEOUT));
    List<Finding> findings =
        answers.stream().flatMap(Optional::stream).flatMap(Arrays::stream).toList();
    if (findings.isEmpty() && answers.contains(Optional.empty())) {
      throw new ArchiveUnavailableException("a partition's leader did not answer. Ask again");
    }
    return findings;
  }
}
