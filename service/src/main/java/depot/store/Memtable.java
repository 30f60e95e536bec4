package depot.store;

import depot.geometry.Drops;
import depot.geometry.Space;
import depot.index.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// The newest batches, on the heap and in order of arrival, until they are enough for a
/// [SortedRun].
final class Memtable {
  private final Space space;
  private final long from;
  private final List<Drops> batches = new ArrayList<>();
  private final SortedMap<Digest, BatchReceipt> receipts = new TreeMap<>();
  private int drops;
  private long weight;

  /// An empty memtable for the batches after a version.
  Memtable(Space space, long from) {
    this.space = space;
    this.from = from;
  }

  VersionRange range() {
    return new VersionRange(from, from + batches.size());
  }

  int drops() {
    return drops;
  }

  /// In thousandths.
  long weight() {
    return weight;
  }

  Optional<BatchReceipt> find(Digest id) {
    return Optional.ofNullable(receipts.get(id));
  }

  /// @param batch with one drop to a row
  /// @param batchReceipts its own, and any that it restores from a backup
  void add(Drops batch, List<BatchReceipt> batchReceipts) {
    batches.add(batch);
    drops += batch.size();
    weight += batch.weight();
    batchReceipts.forEach(receipt -> receipts.put(receipt.id(), receipt));
  }

  Stream<BatchReceipt> receipts() {
    return receipts.values().stream();
  }

  /// Those with this id or a later one.
  Stream<BatchReceipt> receiptsFrom(Digest id) {
    return receipts.tailMap(id).values().stream();
  }

  /// The drops up to a version, to be gathered later, on any thread.
  Supplier<Drops> upTo(long version) {
    List<Drops> wanted = List.copyOf(batches.subList(0, (int) (version - from)));
    return () -> {
      if (wanted.size() == 1) {
        return wanted.getFirst();
      }
      var all = new Drops.Builder(space, wanted.stream().mapToInt(Drops::size).sum());
      wanted.forEach(batch -> all.add(batch, 0, batch.size()));
      return all.build();
    };
  }

  SortedRun writeTo(RunWriter writer, boolean withArrivals) throws IOException {
    Drops all = upTo(range().to()).get();
    Segment.write(all, writer);
    receipts.values().forEach(writer::add);
    return withArrivals ? writer.finish(range(), arrivals(all)) : writer.finish(range());
  }

  private byte[] arrivals(Drops all) {
    double[] coordinates = all.places().coordinates();
    long[] weights = Objects.requireNonNullElse(all.thousandths(), new long[0]);
    int[] days = Objects.requireNonNullElse(all.days(), new int[0]);
    var bytes =
        ByteBuffer.allocate(
            batches.size() * Integer.BYTES
                + coordinates.length * Double.BYTES
                + weights.length * Long.BYTES
                + days.length * Integer.BYTES);
    int soFar = 0;
    for (Drops batch : batches) {
      soFar += batch.size();
      bytes.putInt(soFar);
    }
    bytes.asDoubleBuffer().put(coordinates);
    bytes
        .position(bytes.position() + coordinates.length * Double.BYTES)
        .asLongBuffer()
        .put(weights);
    bytes.position(bytes.position() + weights.length * Long.BYTES).asIntBuffer().put(days);
    return bytes.array();
  }
}
