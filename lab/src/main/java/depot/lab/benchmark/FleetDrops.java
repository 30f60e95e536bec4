package depot.lab.benchmark;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;

import depot.cli.plans.Share;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.workload.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// A fleet's drops, in equal shares that any machine can make again.
final class FleetDrops {
  private static final int MAX_WEIGHT_TENTHS = 300;

  record Chunk(int partition, int number) {}

  private final Workload workload;
  private final DatedWorkload dates;
  private final boolean plain;

  /// @param plain otherwise they have the dates of a [DatedWorkload], and weigh 0.1 to 30
  FleetDrops(Workload workload, boolean plain) {
    this.workload = workload;
    this.dates = new DatedWorkload(workload);
    this.plain = plain;
  }

  Workload workload() {
    return workload;
  }

  /// A share's chunks, in order of date. A share spans few partitions, and the shares of a large
  /// partition take its chunks in turn, so that together they send it in order of date too.
  List<Chunk> chunksOf(Share share) {
    int total = IntStream.range(0, workload.partitions()).map(workload::chunkCount).sum();
    return IntStream.range(0, workload.partitions())
        .boxed()
        .flatMap(partition -> {
          int chunks = workload.chunkCount(partition);
          int senders = (int) Math.ceilDiv((long) chunks * share.count(), total);
          return IntStream.range(0, chunks)
              .mapToObj(number -> new Chunk(partition, number))
              .sorted(comparingInt(chunk -> chunk.number() % senders));
        })
        .limit(share.end(total))
        .skip(share.start(total))
        .sorted(comparingDouble(it -> (double) it.number() / workload.chunkCount(it.partition())))
        .toList();
  }

  Drops of(Chunk chunk) {
    if (plain) {
      return Drops.of(workload.chunk(chunk.partition(), chunk.number()));
    }
    Drops dated = dates.chunk(chunk.partition(), chunk.number());
    return new Drops(dated.places(), null, weights(dated.places()), dated.days());
  }

  /// A small batch, which is of the last day.
  Drops arriving(Points places) {
    if (plain) {
      return Drops.of(places);
    }
    var days = new int[places.size()];
    Arrays.fill(days, Days.of(DatedWorkload.LAST_DAY));
    return new Drops(places, null, weights(places), days);
  }

  @Override
  public String toString() {
    return workload + (plain ? "" : "-dated");
  }

  /// In thousandths.
  private static long[] weights(Points places) {
    var random = new SplittableRandom(Double.doubleToLongBits(places.coordinate(0, 0)));
    var weights = new long[places.size()];
    Arrays.setAll(weights, _ -> 100L * (1 + random.nextInt(MAX_WEIGHT_TENTHS)));
    return weights;
  }
}
