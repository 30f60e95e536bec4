package depot.formats;

import depot.geometry.Points;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/// The drops, rejected rows and warnings from consecutive rows of a file.
public final class ParsedRows {
  private static final int MAX_PART_DROPS = 1 << 19;

  private final ColumnHeader header;
  private final boolean keepRejects;
  private final Points.Builder drops;
  private final List<Integer> partitions = new ArrayList<>();
  private final IntStream.Builder counts = IntStream.builder();
  private final List<RejectedRow> rejects = new ArrayList<>();
  private final List<RowText> texts = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  private int goodRows;
  private String plane = "";
  private boolean interpreted;

  /// @param keepRejects whether a bad row is recorded as a reject, instead of being an error
  public ParsedRows(ColumnHeader header, int expectedRows, boolean keepRejects) {
    this.header = header;
    this.keepRejects = keepRejects;
    this.drops = new Points.Builder(header.space(), expectedRows);
  }

  /// @param slots all of which the header allows
  public void add(double[] slots) {
    drops.add(slots, 0);
    goodRows++;
    if (header.partitionSlot() >= 0) {
      partitions.add((int) slots[header.partitionSlot()]);
    }
    if (header.countSlot() >= 0) {
      counts.add((int) slots[header.countSlot()]);
    }
  }

  /// The fields of the row that was added last, if the reader was asked to keep them.
  public void addText(RowText row) {
    texts.add(row);
  }

  /// One for each good row, or none.
  public List<RowText> texts() {
    return texts;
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

  void declarePlane(String system) {
    if (!plane.isEmpty()) {
      SystemNames.requireSame(header.source(), system, "an earlier row", plane);
    }
    plane = system;
  }

  /// The reference system that Euclidean rows declare, if any.
  public Optional<String> plane() {
    return Optional.of(plane).filter(system -> !system.isEmpty());
  }

  void noteInterpreted() {
    interpreted = true;
  }

  /// Whether [RowRules#literal] would give other drops.
  public boolean isInterpreted() {
    return interpreted;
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

  /// One for each good row, whatever its count.
  public Points drops() {
    return drops.build();
  }

  public int partitionOf(int row, int defaultPartition) {
    return header.partitionSlot() < 0 ? defaultPartition : partitions.get(row);
  }

  /// Hands over the drops in order, each as often as its row's count says. Call this once.
  ///
  /// @param defaultPartition the partition of rows that name none
  /// @param sink gets a bounded number of drops at a time, and the same split by partition
  public void forEachPart(
      int defaultPartition, BiConsumer<Points, SortedMap<Integer, Points>> sink) {
    Points rows = drops.build();
    if (header.slots() == header.space().axes()) {
      if (!rows.isEmpty()) {
        sink.accept(rows, new TreeMap<>(Map.of(defaultPartition, rows)));
      }
      return;
    }
    int[] countByRow = counts.build().toArray();
    var part = new Points.Builder(rows.space(), rows.size());
    var split = new HashMap<Integer, Points.Builder>();
    for (int row = 0; row < rows.size(); row++) {
      int partition = partitionOf(row, defaultPartition);
      for (int left = header.countSlot() < 0 ? 1 : countByRow[row]; left > 0; left--) {
        split.computeIfAbsent(partition, _ -> new Points.Builder(rows.space(), 1)).add(rows, row);
        if (part.add(rows, row).size() == MAX_PART_DROPS) {
          handOver(part, split, sink);
        }
      }
    }
    if (part.size() > 0) {
      handOver(part, split, sink);
    }
  }

  private static void handOver(
      Points.Builder part,
      Map<Integer, Points.Builder> split,
      BiConsumer<Points, SortedMap<Integer, Points>> sink) {
    var byPartition = new TreeMap<Integer, Points>();
    split.forEach((partition, builder) -> byPartition.put(partition, builder.build()));
    sink.accept(part.build(), byPartition);
    part.clear();
    split.clear();
  }
}
