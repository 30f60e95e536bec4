package depot.store;

import depot.geometry.Drops;
import depot.index.DatedSegments;
import depot.index.Segment;
import depot.load.LoadPeriod;
import depot.spatial.Area;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/// Finds whether a shard has drops on some days. Each run lists its days, so none is read unless it
/// has had such a drop. Batches go on meanwhile.
final class DayLookup {
  private DayLookup() {}

  static boolean hasDropsOn(LoadPeriod days, PartitionStore store, PartitionContents contents)
      throws IOException {
    var added = new ArrayList<Segment>();
    var retracted = new ArrayList<Segment>();
    Supplier<Drops> memtable;
    List<SortedRun> runs;
    synchronized (store) {
      store.requireOpen();
      memtable = contents.memtableUpTo(contents.version());
      runs = List.copyOf(contents.runs.live());
      List<List<Segment>> left =
          contents.removals.clipped(runs, new Area(contents.space, List.of(), List.of()));
      for (int run = 0; run < runs.size(); run++) {
        (contents.removals.pendingIn(runs.get(run)).isPresent() ? retracted : added)
            .addAll(left.get(run));
      }
      runs.forEach(SortedRun::retain);
    }
    try {
      // A removal that takes drops flushes the memtable first.
      Drops newest = memtable.get();
      return IntStream.range(0, newest.size())
              .map(newest::day)
              .anyMatch(day -> days.first() <= day && day <= days.last())
          || DatedSegments.anyOnDays(contents.space, added, retracted, days.first(), days.last());
    } finally {
      runs.forEach(SortedRun::release);
    }
  }
}
