package depot.cli.plans;

import static java.util.stream.Collectors.toSet;

import depot.cli.common.ParallelTasks;
import depot.cli.common.Terminal;
import depot.client.PartitionClient;
import depot.geometry.Drops;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.runtime.Threads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/// Reads a share of a cluster's drops at a plan's versions. The shards are laid end to end, each in
/// Z-order, and cut into equal shares. So a large shard is divided by area.
record ClusterDrops(PartitionClient client, int threads, Terminal terminal) {
  /// A thread takes no shorter range of a partition, since each ends with a page that it half uses.
  private static final long MIN_RANGE_DROPS = 16L * PartitionClient.PAGE_PLACES;

  private static final int RANGES_PER_THREAD = 4;

  /// A node whose disk is low drops a version after one minute unused.
  private static final Duration PAUSE_BETWEEN_RENEWALS = Duration.ofSeconds(30);

  /// All shares together renew some 1,000 versions a second.
  private static final Duration PAUSE_PER_SHARE = Duration.ofMillis(1);

  /// Well within the 15 minutes for which a node usually keeps an unused version.
  private static final Duration MAX_ROUND = Duration.ofMinutes(10);

  /// The drops of a shard that are numbered from `from`, and below `to`.
  record Range(Coverage.Entry entry, long from, long to) {
    int partition() {
      return entry.partition();
    }
  }

  static Set<Coverage.Entry> shardsOf(Share share, Plan plan) {
    return ranges(wholeShards(plan), share, Long.MAX_VALUE / 2).stream()
        .map(Range::entry)
        .collect(toSet());
  }

  void read(Plan plan, Share share, String work, BiConsumer<Integer, Drops> sink)
      throws IOException {
    List<Range> whole = wholeShards(plan);
    long total = whole.stream().mapToLong(Range::to).sum();
    long own = share.end(total) - share.start(total);
    LongConsumer meter = terminal.meter(work, own, "drops");
    Thread renewal = Threads.virtual("renewal").start(() -> keepReadable(whole, share));
    try {
      ParallelTasks.forEach(
          ranges(whole, share, Math.max(MIN_RANGE_DROPS, own / threads / RANGES_PER_THREAD)),
          threads,
          range ->
              client.export(
                  range.entry,
                  range.from,
                  range.to,
                  drops -> {
                    sink.accept(range.partition(), drops);
                    meter.accept(drops.count());
                  }));
    } finally {
      renewal.interrupt();
    }
  }

  /// The plan's counts are yet to be checked, so they only steer the cuts: each shard is at least
  /// one drop long, and no sum overflows. Drops that were left out count for a partition's shards
  /// alike.
  private static List<Range> wholeShards(Plan plan) {
    List<Coverage.Entry> entries = plan.coverage().entries();
    return entries.stream()
        .filter(entry -> entry.version() > 0)
        .map(entry -> {
          int shards = plan.coverage().entriesOf(entry.partition()).size();
          long stated = entry.drops() + plan.leftOut().getOrDefault(entry.partition(), 0L) / shards;
          long length = Math.clamp(stated, 1, Long.MAX_VALUE / 2 / entries.size());
          return new Range(entry, 0, length);
        })
        .toList();
  }

  /// A shard's last range has no end, so it takes any drops that the plan does not count.
  static List<Range> ranges(List<Range> whole, Share share, long maxDrops) {
    long total = whole.stream().mapToLong(Range::to).sum();
    long start = share.start(total);
    long end = share.end(total);
    var ranges = new ArrayList<Range>();
    for (Range all : whole) {
      long last = Math.min(end, all.to);
      for (long from = Math.max(start, 0); from < last; from += maxDrops) {
        long to = Math.min(last, from + maxDrops);
        ranges.add(new Range(all.entry, from, to == all.to ? Long.MAX_VALUE : to));
      }
      start -= all.to;
      end -= all.to;
    }
    return ranges;
  }

  /// Uses every version again and again, those of other shares too, which may start later. Each
  /// share begins at another shard, so that together they soon reach all.
  private void keepReadable(List<Range> shards, Share share) {
    var inTurn = new ArrayList<>(shards);
    Collections.rotate(inTurn, (int) -share.end(inTurn.size()));
    try {
      while (true) {
        for (Range shard : inTurn) {
          Thread.sleep(
              Collections.min(
                  List.of(
                      PAUSE_PER_SHARE.multipliedBy(share.count()),
                      MAX_ROUND.dividedBy(inTurn.size()))));
          try {
            client.renew(shard.entry);
          } catch (IOException _) {
            // Reading that shard will say what is wrong.
          }
        }
        Thread.sleep(PAUSE_BETWEEN_RENEWALS);
      }
    } catch (InterruptedException _) {
      // The share has been read.
    }
  }
}
