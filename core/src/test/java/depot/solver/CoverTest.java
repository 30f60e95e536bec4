package depot.solver;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CoverTest {
  private static final int SITES = 12;
  private static final int THREADS = 4;

  @Property(seed = "1", tries = 40)
  void racingThreadsLeaveWhatAScanFinds(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points drops = Fixtures.even(space, 2000, 1, random);
    double[][] places = Arrows.unpack(drops.embed());
    double radius = space == Space.GEO ? 25_000 : 0.1 * space.axes();
    ParallelLoop loop = Fixtures.loop(THREADS);
    WorkingSet known = Fixtures.known(drops, SITES, radius, loop);
    var cover = new Cover(known, SITES, new double[0][]);
    cover.recount(Arrays.copyOf(places, SITES), radius, loop);
    for (int round = 0; round < 3; round++) {
      int[] dealt = cover.openBuckets();
      long base = random.nextLong();
      List<Ints> lists = loop.map(THREADS, t -> stir(cover, places, dealt, t, base + t));
      assertMatchesAScan(cover);
      assertThat(lists.stream().flatMapToInt(list -> Arrays.stream(list.toArray())).toArray())
          .containsExactlyInAnyOrder(cover.openBuckets());

      cover.reweigh((_, _, tally) -> Tally.weight(tally) / 9, loop);
      known.add(Fixtures.even(space, 20, 1, random), loop);
      cover.recount(cover.sites(), round == 0 ? radius : 0.9 * cover.radius(), loop);
      assertMatchesAScan(cover);
    }
  }

  /// Moves sites, adds weights and closes buckets at random, and returns the thread's open ones.
  private static Ints stir(Cover cover, double[][] places, int[] dealt, int thread, long seed) {
    var random = new SplittableRandom(seed);
    var open = new Ints();
    Arrays.stream(dealt).filter(bucket -> bucket % THREADS == thread).forEach(open::add);
    for (int step = 0; step < 300; step++) {
      int site = random.nextInt(SITES);
      cover.move(site, cover.site(site), places[random.nextInt(places.length)], open);
      int bucket = random.nextInt(cover.known().bucketCount());
      cover.addWeight(
          bucket, random.nextInt(cover.tallies(bucket).size()), 1L << random.nextInt(24));
      for (int slot = open.size() - 1; slot >= 0; slot--) {
        if (cover.tallies(open.get(slot)).close()) {
          open.removeAt(slot);
        }
      }
    }
    return open;
  }

  private static void assertMatchesAScan(Cover cover) {
    var losses = new long[SITES];
    double square = cover.radius() * cover.radius();
    for (int index = 0; index < cover.known().bucketCount(); index++) {
      Bucket bucket = cover.known().bucket(index);
      Tallies tallies = cover.tallies(index);
      for (int drop : IntStream.range(0, bucket.size()).toArray()) {
        int[] covering =
            IntStream.range(0, SITES)
                .filter(site -> bucket.squaredChord(drop, cover.site(site)) <= square)
                .toArray();
        assertThat(Tally.count(tallies.get(drop))).isEqualTo(covering.length);
        assertThat(covering.length > 0 || tallies.isOpen()).isTrue();
        if (covering.length == 1) {
          losses[covering[0]] += Tally.weight(tallies.get(drop));
        }
      }
      assertThat(tallies.weighted())
          .containsExactlyInAnyOrder(
              IntStream.range(0, bucket.size())
                  .filter(d -> Tally.weight(tallies.get(d)) > 0)
                  .toArray());
    }
    assertThat(IntStream.range(0, SITES).mapToLong(cover::loss).toArray()).isEqualTo(losses);
  }
}
