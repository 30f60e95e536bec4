package depot.solver.cover;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import depot.solver.Fixtures;
import depot.solver.index.BucketIndex;
import depot.solver.index.DropBucket;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CoverStateTest {
  private static final int SITES = 12;
  private static final int THREADS = 4;

  @Property(seed = "1", tries = 40)
  void racingThreadsLeaveWhatAScanFinds(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points drops = Fixtures.even(space, 2000, 1, random);
    double[][] places = Vec.unpack(Vectors.of(drops));
    double radius = space == Space.GEO ? 25_000 : 0.1 * space.axes();
    ParallelLoop loop = Fixtures.loop(THREADS);
    BucketIndex known = Fixtures.known(drops, SITES, radius, loop);
    var cover = new CoverState(known, SITES, new double[0][]);
    cover.recount(Arrays.copyOf(places, SITES), radius, loop);
    for (int round = 0; round < 3; round++) {
      int[] dealt = cover.openBuckets();
      long base = random.nextLong();
      List<IntList> lists = loop.map(THREADS, t -> stir(cover, places, dealt, t, base + t));
      assertMatchesAScan(cover);
      assertThat(lists.stream().flatMapToInt(list -> Arrays.stream(list.toArray())).toArray())
          .containsExactlyInAnyOrder(cover.openBuckets());

      cover.updateWeights((_, _, word) -> CoverWord.weight(word) / 9, loop);
      known.add(Fixtures.even(space, 20, 1, random), loop);
      cover.recount(cover.sites(), round == 0 ? radius : 0.9 * cover.radius(), loop);
      assertMatchesAScan(cover);
    }
  }

  /// Moves sites, adds weights and closes buckets at random, and returns the thread's open ones.
  private static IntList stir(
      CoverState cover, double[][] places, int[] dealt, int thread, long seed) {
    var random = new SplittableRandom(seed);
    var open = new IntList();
    Arrays.stream(dealt).filter(bucket -> bucket % THREADS == thread).forEach(open::add);
    for (int step = 0; step < 300; step++) {
      int site = random.nextInt(SITES);
      cover.move(site, cover.site(site), places[random.nextInt(places.length)], open);
      int bucket = random.nextInt(cover.drops().bucketCount());
      cover.addWeight(
          bucket, random.nextInt(cover.counters(bucket).size()), 1L << random.nextInt(24));
      for (int slot = open.size() - 1; slot >= 0; slot--) {
        if (cover.counters(open.get(slot)).close()) {
          open.removeAt(slot);
        }
      }
    }
    return open;
  }

  private static void assertMatchesAScan(CoverState cover) {
    var losses = new long[SITES];
    double square = cover.radius() * cover.radius();
    for (int index = 0; index < cover.drops().bucketCount(); index++) {
      DropBucket bucket = cover.drops().bucket(index);
      BucketCounters counters = cover.counters(index);
      for (int drop : IntStream.range(0, bucket.size()).toArray()) {
        int[] covering =
            IntStream.range(0, SITES)
                .filter(site -> bucket.squaredChord(drop, cover.site(site)) <= square)
                .toArray();
        assertThat(CoverWord.count(counters.get(drop))).isEqualTo(covering.length);
        assertThat(covering.length > 0 || counters.isOpen()).isTrue();
        if (covering.length == 1) {
          losses[covering[0]] += CoverWord.weight(counters.get(drop));
        }
      }
      assertThat(counters.weighted())
          .containsExactlyInAnyOrder(
              IntStream.range(0, bucket.size())
                  .filter(d -> CoverWord.weight(counters.get(d)) > 0)
                  .toArray());
    }
    assertThat(IntStream.range(0, SITES).mapToLong(cover::loss).toArray()).isEqualTo(losses);
  }
}
