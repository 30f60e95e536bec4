package depot.query;

import depot.geometry.Days;
import depot.geometry.Space;
import depot.index.DatedSegments;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;

/// Asks how many drops each [month][Days#monthOf] has.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record MonthsQuery(Space space) implements PartitionQuery<SortedMap<Integer, Long>> {
  @Override
  public SortedMap<Integer, Long> answer(PartitionSnapshot snapshot) {
    return DatedSegments.dropsByMonth(snapshot.segments());
  }

  @Override
  public SortedMap<Integer, Long> emptyResult() {
    return new TreeMap<>();
  }

  @Override
  public SortedMap<Integer, Long> combine(
      SortedMap<Integer, Long> left, SortedMap<Integer, Long> right) {
    var sums = new TreeMap<>(left);
    right.forEach((month, drops) -> sums.merge(month, drops, Long::sum));
    return sums;
  }

  @Override
  public QueryType type() {
    return QueryType.MONTHS;
  }

  /// It has no fields.
  @Override
  public byte[] encode() {
    return type().header(space, 0).array();
  }

  /// `(month:4 drops:8)*`
  @Override
  public byte[] encodeResult(SortedMap<Integer, Long> result) {
    ByteBuffer bytes = QueryFields.allocate(result.size() * (Integer.BYTES + Long.BYTES));
    result.forEach((month, drops) -> bytes.putInt(month).putLong(drops));
    return bytes.array();
  }

  @Override
  public SortedMap<Integer, Long> decodeResult(ByteBuffer source) {
    return QueryFields.read(
        source,
        bytes -> {
          SortedMap<Integer, Long> result = emptyResult();
          while (bytes.hasRemaining()) {
            int month = bytes.getInt();
            long drops = bytes.getLong();
            QueryFields.require(
                month >= Days.NONE && month <= Days.monthOf(Days.LAST) && drops > 0,
                "%s drops in month %s",
                drops,
                month);
            result.put(month, drops);
          }
          return result;
        });
  }
}
