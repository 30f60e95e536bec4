package depot.store;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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
  private final List<Points> batches = new ArrayList<>();
  private final SortedMap<Digest, BatchReceipt> receipts = new TreeMap<>();
  private int drops;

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

  Optional<BatchReceipt> find(Digest id) {
    return Optional.ofNullable(receipts.get(id));
  }

  /// @param batchReceipts its own, and any that it restores from a backup
  void add(Points batch, List<BatchReceipt> batchReceipts) {
    batches.add(batch);
    drops += batch.size();
    batchReceipts.forEach(receipt -> receipts.put(receipt.id(), receipt));
  }

  Stream<BatchReceipt> receipts() {
    return receipts.values().stream();
  }

  /// The drops up to a version, to be gathered later, on any thread.
  Supplier<Points> upTo(long version) {
    List<Points> wanted = List.copyOf(batches.subList(0, (int) (version - from)));
    return () -> {
      if (wanted.size() == 1) {
        return wanted.getFirst();
      }
      var all = new Points.Builder(space, wanted.stream().mapToInt(Points::size).sum());
      wanted.forEach(all::addAll);
      return all.build();
    };
  }

  SortedRun writeTo(RunWriter writer, boolean withArrivals) throws IOException {
    Points all = upTo(range().to()).get();
    Segment.write(all, writer);
    receipts.values().forEach(writer::add);
    return withArrivals ? writer.finish(range(), arrivals(all)) : writer.finish(range());
  }

  private byte[] arrivals(Points all) {
    var bytes =
        ByteBuffer.allocate(
            batches.size() * Integer.BYTES + all.coordinates().length * Double.BYTES);
    int soFar = 0;
    for (Points batch : batches) {
      soFar += batch.size();
      bytes.putInt(soFar);
    }
    bytes.asDoubleBuffer().put(all.coordinates());
    return bytes.array();
  }
}
