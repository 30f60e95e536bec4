package depot.store;

import depot.geometry.Space;
import depot.index.Segment;
import depot.spatial.Area;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/// Consecutive runs of a partition, which are to become one.
///
/// @param removals those that are pending among the inputs, and take drops from no other run
record RunMerge(List<SortedRun> inputs, List<Removal> removals) {
  /// Smaller runs count as this large, so that tiny runs do not form tiers of their own.
  private static final long MIN_WEIGHT_BYTES = 16 << 10;

  private static final int SPARED_SIZE_DIVISOR = 8;

  /// Size-tiered: starts at the oldest run that the newer ones together outweigh `ratio` times.
  /// When there is none, sizes fall geometrically, so the runs are logarithmic in number.
  ///
  /// @param freeBytes the largest total size of the inputs
  static Optional<RunMerge> choose(List<SortedRun> live, double ratio, LongSupplier freeBytes) {
    int first = live.size();
    long newerBytes = 0;
    for (int run = live.size() - 1; run >= 0; run--) {
      long bytes = Math.max(live.get(run).sizeBytes(), MIN_WEIGHT_BYTES);
      if (newerBytes >= ratio * bytes && newerBytes + bytes <= freeBytes.getAsLong()) {
        first = run;
      }
      newerBytes += bytes;
    }
    return first == live.size()
        ? Optional.empty()
        : Optional.of(new RunMerge(live.subList(first, live.size()), List.of()));
  }

  /// Leaves out the newest runs, up to an eighth of the bytes, if a pinned version comes before
  /// them. With them, the pin would keep all the inputs on disk beside the result: after a
  /// backfill, every drop twice.
  RunMerge excludingPinnedTail(Collection<Long> pins) {
    long allBytes = RunSet.sizeBytes(inputs);
    long newerBytes = 0;
    int kept = inputs.size();
    for (int run = inputs.size() - 1; run >= 2; run--) {
      newerBytes += inputs.get(run).sizeBytes();
      VersionRange range = inputs.get(run).range();
      if (newerBytes <= allBytes / SPARED_SIZE_DIVISOR
          && pins.stream().anyMatch(pin -> pin >= range.from() && pin < range.to())) {
        kept = run;
      }
    }
    return new RunMerge(inputs.subList(0, kept), removals);
  }

  /// Of the inputs that add drops. The result is little larger, if at all.
  long addedBytes() {
    var table = new RemovalTable(removals);
    return inputs.stream()
        .filter(run -> table.pendingIn(run).isEmpty() && run.segment().drops() > 0)
        .mapToLong(SortedRun::sizeBytes)
        .sum();
  }

  /// Whether readers may be waiting for it.
  boolean isUrgent() {
    return new RemovalTable(removals).blocksReading(inputs);
  }

  /// @param progress is run before each small piece of work, if the merge applies removals
  SortedRun writeInto(Path directory, BooleanSupplier abandoned, Runnable progress)
      throws IOException {
    var range = new VersionRange(inputs.getFirst().range().from(), inputs.getLast().range().to());
    try (var writer = new RunWriter(directory.resolve(range + ".merged"), abandoned)) {
      long drops = removals.isEmpty() ? writeAll(writer) : writeRemaining(writer, progress);
      ReceiptTable.merge(
          inputs.stream().map(SortedRun::receipts).toList(),
          receipt -> {
            if (!removals.isEmpty()) {
              progress.run();
            }
            writer.add(receipt);
          });
      SortedRun merged = writer.finish(range);
      if (merged.segment().drops() != drops) {
        merged.delete();
        throw new IllegalStateException(
            "merging %s drops gave %s".formatted(drops, merged.segment().drops()));
      }
      return merged;
    }
  }

  /// Returns how many drops the result must have.
  private long writeAll(RunWriter writer) {
    List<Segment> segments = inputs.stream().map(SortedRun::segment).toList();
    Segment.merge(segments.getFirst().space(), segments, writer);
    return segments.stream().mapToLong(Segment::drops).sum();
  }

  /// An erasure hides its area in every older run, whether that adds drops or retracts them.
  /// Returns how many drops the result must have.
  long writeRemaining(RunWriter writer, Runnable progress) {
    Space space = inputs.getFirst().segment().space();
    var table = new RemovalTable(removals);
    var added = new ArrayList<Segment>();
    var retracted = new ArrayList<Segment>();
    List<List<Segment>> left =
        table.clipped(inputs, SortedRun::segment, new Area(space, List.of(), List.of()), progress);
    for (int run = 0; run < inputs.size(); run++) {
      (table.pendingIn(inputs.get(run)).isPresent() ? retracted : added).addAll(left.get(run));
    }
    Segment.difference(space, added, retracted, writer);
    return table.netDrops(inputs);
  }
}
