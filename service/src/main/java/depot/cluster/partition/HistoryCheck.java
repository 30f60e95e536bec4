package depot.cluster.partition;

import depot.cluster.partition.Marks.Mark;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.raft.ReplicaStatus.Phase;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Supplier;

/// One replica's part in [PartitionAccess#compare]. A replica that may only be behind gives no
/// answer, so a mark that is reported as lacking is lacking from the whole group.
///
/// @param pin pins the partition through its group
record HistoryCheck(HostedPartition replica, Supplier<Optional<Coverage>> pin) {
  Optional<CoveredResult<Marks>> run(Optional<Mark> pinned, Marks marks) {
    boolean mayAnswer =
        pinned.isPresent()
            ? replica.currentOnceAt(pinned.get().version()).isPresent()
                && replica.digestAt(pinned.get().version()).equals(pinned.map(Mark::digest))
            : replica.replica().status().phase() == Phase.LEADING;
    if (!mayAnswer) {
      return Optional.empty();
    }
    long newestMark = marks.list().stream().mapToLong(Mark::version).max().orElse(0);
    return replica
        .currentOnceAt(0)
        .filter(current -> versionOf(current) >= newestMark)
        // The marks were read before this pin, so it has each of them unless that is lost.
        .or(() -> pin.get().flatMap(group -> replica.currentOnceAt(versionOf(group))))
        .flatMap(current -> lacking(current, marks));
  }

  private Optional<CoveredResult<Marks>> lacking(Coverage current, Marks marks) {
    var lacking = new ArrayList<Mark>();
    for (Mark mark : marks.list()) {
      if (mark.version() > versionOf(current)) {
        lacking.add(mark);
      } else if (mark.digest() != Mark.ANY_DIGEST) {
        Optional<Long> digest = replica.digestAt(mark.version());
        if (digest.isEmpty()) {
          return Optional.empty();
        } else if (digest.get() != mark.digest()) {
          lacking.add(mark);
        }
      }
    }
    return Optional.of(new CoveredResult<>(current, new Marks(lacking)));
  }

  private static long versionOf(Coverage onePartition) {
    return onePartition.entries().getFirst().version();
  }
}
