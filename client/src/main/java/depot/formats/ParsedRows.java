package depot.formats;

import depot.geometry.Drops;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// The drops, rejected rows and warnings from consecutive rows of a file.
public final class ParsedRows {

  private final ColumnHeader header;
  private final boolean keepRejects;
  private final Drops.Builder drops;
  private final List<Integer> partitions = new ArrayList<>();

  private final List<RejectedRow> rejects = new ArrayList<>();
  private List<RowText> texts = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  private final BitSet withoutDrops = new BitSet();
  private int goodRows;
  private long totalCount;
  private long totalThousandths;
  private String plane = "";

  /// @param keepRejects whether a bad row is recorded as a reject, instead of being an error
  public ParsedRows(ColumnHeader header, int expectedRows, boolean keepRejects) {
    this.header = header;
    this.keepRejects = keepRejects;
    this.drops = new Drops.Builder(header.space(), expectedRows);
  }

  /// @param slots all of which the header allows, also together
  public void add(double[] slots) {
    goodRows++;
    long count = header.count(slots);
    if (count == 0) {
      withoutDrops.set(goodRows - 1);
      return;
    }
    long weight = header.weight(slots);
    totalCount += count;
    totalThousandths += weight;
    drops.add(slots, 0, count, weight, header.day(slots));
    if (header.partitionSlot() >= 0) {
      partitions.add((int) slots[header.partitionSlot()]);
    }
  }

  /// The fields of the row that was added last, if the reader was asked to keep them.
  public void addText(RowText row) {
    texts.add(row);
  }

  /// In place of [#addText]: a list that the reader fills itself.
  void keepTextsIn(List<RowText> rows) {
    texts = rows;
  }

  /// One for each row of the [#drops], or none.
  public List<RowText> texts() {
    return withoutDrops.isEmpty()
        ? texts
        : IntStream.range(0, texts.size())
            .filter(row -> !withoutDrops.get(row))
            .mapToObj(texts::get)
            .toList();
  }

  public void reject(long line, String reason, String row) {
    if (!keepRejects) {
      throw new BadInputException(header.source(), line, reason, BadInputException.Fault.ROW);
    }
    rejects.add(new RejectedRow(header.source(), line, reason, row));
  }

  /// The good rows and the rejected ones.
  public int rowCount() {
    return goodRows + rejects.size();
  }

  public void declarePlane(String system) {
    if (!plane.isEmpty()) {
      SystemNames.requireSame(header.source(), system, "an earlier row", plane);
    }
    plane = system;
  }

  /// The reference system that Euclidean rows declare, if any.
  public Optional<String> plane() {
    return Optional.of(plane).filter(system -> !system.isEmpty());
  }

  void warn(String warning) {
    warnings.add(warning);
  }

  public List<String> warnings() {
    return warnings;
  }

  public List<RejectedRow> rejects() {
    return rejects;
  }

  /// The good rows, but for those whose count is 0.
  public Drops drops() {
    return drops.build().requireTotals(totalCount, totalThousandths);
  }

  public int partitionOf(int row, int defaultPartition) {
    return header.partitionSlot() < 0 ? defaultPartition : partitions.get(row);
  }

  /// Splits the [#drops] by partition, each in their order.
  ///
  /// @param defaultPartition the partition of rows that name none
  public SortedMap<Integer, Drops> byPartition(Drops rows, int defaultPartition) {
    if (header.partitionSlot() < 0) {
      return new TreeMap<>(Map.of(defaultPartition, rows));
    }
    var split = new HashMap<Integer, Share>();
    for (int row = 0; row < rows.size(); row++) {
      split.computeIfAbsent(partitions.get(row), _ -> new Share(rows)).add(row);
    }
    var byPartition = new TreeMap<Integer, Drops>();
    split.forEach((partition, share) -> byPartition.put(partition, share.drops()));
    return byPartition;
  }

  /// The rows of one partition.
  private static final class Share {
    private final Drops all;
    private final Drops.Builder rows;
    private long count;
    private long thousandths;

    Share(Drops all) {
      this.all = all;
      this.rows = new Drops.Builder(all.space(), 1);
    }

    void add(int row) {
      rows.add(all, row, row + 1);
      count += all.count(row);
      thousandths += all.weight(row);
    }

    Drops drops() {
      return rows.build().requireTotals(count, thousandths);
    }
  }
}
