package depot.query;

import depot.geometry.Space;
import depot.plan.Coverage;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/// Asks which of some earlier cuts name batches that a partition no longer has. Only a loss beyond
/// the fault model causes that, and the versions are then made again from other batches.
///
/// @param earlier none is ahead of the cut that is asked
public record AncestryQuery(Space space, List<Coverage> earlier) implements BooleanQuery {
  public AncestryQuery {
    earlier = List.copyOf(earlier);
  }

  @Override
  public int bitCount() {
    return earlier.size();
  }

  @Override
  public BitSet answer(PartitionSnapshot snapshot) {
    var diverged = new BitSet();
    for (int cut = 0; cut < earlier.size(); cut++) {
      diverged.set(
          cut,
          earlier
              .get(cut)
              .entryOf(snapshot.partition())
              .filter(entry -> !hasInHistory(snapshot, entry))
              .isPresent());
    }
    return diverged;
  }

  private static boolean hasInHistory(PartitionSnapshot snapshot, Coverage.Entry entry) {
    return entry.version() <= snapshot.version()
        && snapshot.digests().applyAsLong(entry.version()) == entry.digest();
  }

  @Override
  public AncestryQuery restrictedTo(Set<Integer> partitions) {
    return new AncestryQuery(
        space, earlier.stream().map(cut -> cut.restrictedTo(partitions)).toList());
  }

  @Override
  public byte[] encode() {
    return QueryCodec.encode(this);
  }
}
