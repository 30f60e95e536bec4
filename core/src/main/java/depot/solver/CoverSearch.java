package depot.solver;

import depot.search.Deadline;
import depot.search.Siting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/// Looks for sites that cover every known drop at a given radius, with a [Breakout] on each thread.
final class CoverSearch {
  private static final int STEPS_IN_A_ROUND = (int) Tune.of("round", 400);
  private static final int BASE = (int) Tune.of("cbase", 12);
  private static final double FORGET = Tune.of("forget", 200);
  private static final double KEEP = Tune.of("keep", 0.7);
  private static final double IDLE = Tune.of("idle", 16);

  private final Cover cover;
  private final Crew crew;
  private final List<Breakout> threads = new ArrayList<>();
  private final double baseSpacing;
  private int[] open = {};
  private long forgotAt;
  private static final double GENTLE = Tune.of("gentle", 0.2), BOLD = Tune.of("bold", 1);

  CoverSearch(
      WorkingSet known, double[][] sites, Siting siting, Crew crew, SplittableRandom random) {
    cover = new Cover(known, sites);
    this.crew = crew;
    baseSpacing = known.spacingOf((long) BASE * sites.length);
    var culprits = new int[known.bucketCount()];
    for (int thread = 0; thread < crew.size(); thread++) {
      SplittableRandom own = random.split();
      Placer placer =
          switch (siting) {
            case Siting.Anywhere _, Siting.Among _ -> new AngularSweep(known.space(), own);
            case Siting.AtDrops _ -> new DropScan(known, own);
          };
      threads.add(new Breakout(cover, placer, culprits, own));
    }
  }

  double[][] sites() {
    return cover.sites();
  }

  /// Sets the radius, and takes in the drops that have become known.
  void aim(double radius) {
    boolean first = cover.radius() == 0;
    open = cover.recount(radius, crew);
    if (first) {
      forget();
    }
  }

  /// Searches until all is covered, and says whether that was in time.
  boolean run(Deadline deadline, boolean gently) {
    threads.forEach(thread -> thread.boldness = gently ? GENTLE : BOLD);
    while (open.length > 0 && !deadline.passed()) {
      round();
      long steps = threads.stream().mapToLong(t -> t.steps).sum();
      if (steps - forgotAt > FORGET * cover.siteCount()) {
        forgotAt = steps;
        forget();
      }
    }
    return open.length == 0;
  }

  void restore(double[][] sites) {
    cover.restore(sites);
  }

  String stats() {
    return String.format(
        "steps %d moves %d leaps %d wakes %d weighted %d idle %d",
        threads.stream().mapToLong(t -> t.steps).sum(),
        threads.stream().mapToLong(t -> t.moves).sum(),
        threads.stream().mapToLong(t -> t.leaps).sum(),
        threads.stream().mapToLong(t -> t.wakes).sum(),
        Tune.LOG
            ? java.util.stream.IntStream.range(0, cover.known().bucketCount())
                .map(b -> cover.weighted(b).length)
                .sum()
            : 0,
        cover.loss(idleSites()[0]));
  }

  private void forget() {
    cover.reweigh(
        (bucket, drop, tally) ->
            Math.max(
                (int) (Cover.weight(tally) * KEEP),
                bucket.spacing()[drop] >= baseSpacing ? Breakout.UNIT : 0),
        crew);
  }

  /// Deals the open buckets out in Z-order, so that each thread keeps to its own places.
  private void round() {
    int[] idle = idleSites();
    int hands = Math.min(threads.size(), open.length);
    for (int i = 0; i < open.length; i++) {
      threads.get((int) ((long) i * hands / open.length)).open().add(open[i]);
    }
    var over = new java.util.concurrent.atomic.AtomicBoolean();
    crew.forEach(
        hands,
        hand -> {
          Breakout thread = threads.get(hand);
          for (int step = 0; thread.open().size() > 0 && !over.get(); step++) {
            thread.step(idle);
            if (step == STEPS_IN_A_ROUND) {
              over.set(true);
            }
          }
        });
    open = threads.stream().flatMapToInt(t -> Arrays.stream(t.open().toArray())).sorted().toArray();
    threads.forEach(thread -> thread.open().clear());
  }

  private int[] idleSites() {
    int count = (int) Math.min(cover.siteCount(), Math.max(2, cover.siteCount() * IDLE / 2000));
    var queue = new java.util.PriorityQueue<Long>(java.util.Comparator.reverseOrder());
    for (int site = 0; site < cover.siteCount(); site++) {
      long key = Math.min(cover.loss(site), Integer.MAX_VALUE) << 32 | site;
      if (queue.size() < count || key < queue.element()) {
        queue.add(key);
        if (queue.size() > count) queue.remove();
      }
    }
    return queue.stream().mapToInt(Long::intValue).toArray();
  }
}
