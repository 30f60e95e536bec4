package depot.query;

import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.ShardId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/// Asks which of some earlier cuts may have drops that a partition no longer has: it has had a
/// removal since, or a loss beyond the fault model, after which its versions were made again from
/// other batches.
///
/// @param earlier none is ahead of the cut that is asked
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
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
              .entryOf(snapshot.shard())
              .filter(entry -> !hasAllDropsOf(snapshot, entry))
              .isPresent());
    }
    return diverged;
  }

  static boolean hasAllDropsOf(PartitionSnapshot snapshot, Coverage.Entry entry) {
    return entry.version() <= snapshot.version()
        && snapshot.hasOnlyGrownSince(entry)
        && snapshot.digests().applyAsLong(entry.version()) == entry.digest();
  }

  @Override
  public AncestryQuery restrictedTo(Set<ShardId> shards) {
    return new AncestryQuery(
        space, earlier.stream().map(cut -> cut.restrictedToShards(shards)).toList());
  }

  @Override
  public QueryType type() {
    return QueryType.ANCESTRY;
  }

  /// `(count:4 entry*)*`
  @Override
  public byte[] encode() {
    int length =
        earlier.stream()
            .mapToInt(cut -> Integer.BYTES + QueryFields.ENTRY_BYTES * cut.entries().size())
            .sum();
    ByteBuffer bytes = type().header(space, length);
    earlier.forEach(cut -> bytes.putInt(cut.entries().size()).put(QueryFields.encodeCoverage(cut)));
    return bytes.array();
  }

  static AncestryQuery decode(ByteBuffer bytes, Space space) {
    var earlier = new ArrayList<Coverage>();
    while (bytes.hasRemaining()) {
      earlier.add(QueryFields.coverage(bytes, bytes.getInt()));
    }
    return new AncestryQuery(space, earlier);
  }
}
