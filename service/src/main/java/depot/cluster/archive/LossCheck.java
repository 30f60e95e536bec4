package depot.cluster.archive;

import depot.cluster.partition.PartitionHost;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.plan.Coverage;
import java.util.ArrayList;
import java.util.OptionalLong;

/// Compares a plan's cut with the partitions as they are now, for the status of a node of format
/// level 4 during an upgrade. A version with another digest has been used again, for other batches
/// than those that were lost.
public final class LossCheck {
  private static final RpcMethod<Coverage.Entry[], Finding[]> COMPARE =
      RpcMethod.of("archive.compare-versions", Coverage.Entry[].class, Finding[].class);

  /// @param reused whether the partition has that version again. Otherwise it is still below it
  record Finding(int partition, long version, boolean reused) {}

  private final PartitionHost partitions;

  private LossCheck(PartitionHost partitions) {
    this.partitions = partitions;
  }

  public static void serve(Peers peers, PartitionHost partitions) {
    var check = new LossCheck(partitions);
    peers.serve(COMPARE, (entries, _) -> check.compare(entries));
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
}
