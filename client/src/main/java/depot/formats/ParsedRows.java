package depot.formats;

import depot.geometry.Points;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// The drops, rejected rows and warnings from consecutive rows of a file.
public final class ParsedRows {
  private final ColumnHeader header;
  private final boolean keepRejects;
  private final Points.Builder drops;
  private final IntStream.Builder partitions = IntStream.builder();
  private final List<RejectedRow> rejects = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final boolean partitioned;

  /// @param keepRejects whether a bad row is recorded as a reject, instead of being an error
  public ParsedRows(ColumnHeader header, int expectedRows, boolean keepRejects) {
    this.header = header;
    this.keepRejects = keepRejects;
    this.drops = new Points.Builder(header.space(), expectedRows);
    this.partitioned = header.slots() > header.space().axes();
  }

  /// @param slots all of which the header allows
  public void add(double[] slots) {
    drops.add(slots, 0);
    if (partitioned) {
      partitions.add((int) slots[header.space().axes()]);
    }
  }

  public void reject(long line, String reason, String row) {
    if (!keepRejects) {
      throw new BadInputException(header.source(), line, reason);
    }
    rejects.add(new RejectedRow(header.source(), line, reason, row));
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

  public Points drops() {
    return drops.build();
  }

  /// Splits [#drops] by partition, keeping their order. Call this once.
  ///
  /// @param defaultPartition the partition of rows that name none
  public SortedMap<Integer, Points> byPartition(Points all, int defaultPartition) {
    if (!partitioned) {
      return new TreeMap<>(Map.of(defaultPartition, all));
    }
    int[] partitionByDrop = partitions.build().toArray();
    var builders = new HashMap<Integer, Points.Builder>();
    for (int drop = 0; drop < partitionByDrop.length; drop++) {
      builders
          .computeIfAbsent(partitionByDrop[drop], _ -> new Points.Builder(all.space(), 1))
          .add(all, drop);
    }
    var split = new TreeMap<Integer, Points>();
    builders.forEach((partition, builder) -> split.put(partition, builder.build()));
    return split;
  }
}
