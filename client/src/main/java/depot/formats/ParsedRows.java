package depot.formats;

import depot.geometry.Points;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// What became of consecutive rows of a file.
final class ParsedRows {
  private final ColumnHeader header;
  private final boolean setsAside;
  private final Points.Builder drops;
  private final IntStream.Builder partitions = IntStream.builder();
  private final List<RejectedRow> rejects = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final boolean partitioned;

  /// @param setsAside whether a bad row is kept apart, or is an error
  ParsedRows(ColumnHeader header, int expectedRows, boolean setsAside) {
    this.header = header;
    this.setsAside = setsAside;
    this.drops = new Points.Builder(header.space(), expectedRows);
    this.partitioned = header.slots() > header.space().axes();
  }

  /// @param slots all of which the header allows
  void add(double[] slots) {
    drops.add(slots, 0);
    if (partitioned) {
      partitions.add((int) slots[header.space().axes()]);
    }
  }

  void reject(long line, String reason, String row) {
    if (!setsAside) {
      throw new BadInputException(header.source(), line, reason);
    }
    rejects.add(new RejectedRow(header.source(), line, reason, row));
  }

  void warn(String warning) {
    warnings.add(warning);
  }

  List<String> warnings() {
    return warnings;
  }

  List<RejectedRow> rejects() {
    return rejects;
  }

  Points drops() {
    return drops.build();
  }

  /// Deals out [#drops], in their order. Call this once.
  ///
  /// @param usual the partition of rows that name none
  SortedMap<Integer, Points> byPartition(Points all, int usual) {
    if (!partitioned) {
      return new TreeMap<>(Map.of(usual, all));
    }
    int[] partitionByDrop = partitions.build().toArray();
    var builders = new HashMap<Integer, Points.Builder>();
    for (int drop = 0; drop < partitionByDrop.length; drop++) {
      builders
          .computeIfAbsent(partitionByDrop[drop], _ -> new Points.Builder(all.space(), 1))
          .add(all, drop);
    }
    var dealt = new TreeMap<Integer, Points>();
    builders.forEach((partition, builder) -> dealt.put(partition, builder.build()));
    return dealt;
  }
}
