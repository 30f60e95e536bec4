package depot.store;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// A sealed shard whose disk has room for little more than its largest run, beside one with room.
class RunByRunTest {
  private static final Space SPACE = Space.EUCLIDEAN_2;
  private static final int BATCHES = 8;

  private final List<Drops> batches = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itIsPurgedAndAlwaysReadsTheSame(int seed) throws Exception {
    var random = new SplittableRandom(seed);
    try (var tight = new StoreFixture(SPACE, StoreFixture.TINY);
        var roomy = new StoreFixture(SPACE, StoreFixture.TINY)) {
      List<StoreFixture> both = List.of(tight, roomy);
      for (int batch = 0; batch < BATCHES; batch++) {
        batches.add(draw(random));
        for (StoreFixture it : both) {
          it.store.save(part(batch), Optional.empty(), batches.getLast());
        }
        if (random.nextInt(8) == 0) {
          remove(both, 2 * random.nextInt(), random);
        }
      }
      for (StoreFixture it : both) {
        it.store.seal(1);
      }
      long room = tight.store.bytesToRewrite() * 2;
      assertThat(room).isLessThan(tight.store.statistics().liveBytes());
      LongSupplier free = () -> room;
      long first = tight.store.pin().version();
      remove(both, 0, random);

      int steps = 0;
      while (!tight.store.purges().purge(tight.store.purges().beginPurge(EntryRules.STRICT))) {
        assertThat(tight.store.compact(free, () -> {})).as("step %s", steps).isTrue();
        if (steps++ < 8 && random.nextBoolean()) {
          remove(both, random.nextInt(), random);
        }
        if (random.nextInt(3) == 0) {
          tight.restore(tight.checkpoint());
        }
        long version = roomy.store.version();
        assertThat(tight.read(version).orElseThrow()).isEqualTo(roomy.read(version).orElseThrow());
        assertThat(tight.store.pin()).isEqualTo(roomy.store.pin());
      }

      assertThat(steps).isGreaterThan(2);
      assertThat(tight.read(first)).isEmpty();
    }
  }

  /// Both must give the same answer. Kind 0 takes drops of every batch.
  private void remove(List<StoreFixture> both, int kind, SplittableRandom random)
      throws IOException {
    int batch = random.nextInt(batches.size());
    int left = kind == 0 ? 50 : random.nextInt(45);
    int month = Days.monthOf(Days.FIRST) + 1 + random.nextInt(4);
    var answers = new ArrayList<RemovalResult>();
    for (StoreFixture it : both) {
      answers.add(
          switch (Math.floorMod(kind, 4)) {
            case 0 ->
                it.store
                    .removals()
                    .erase(
                        StoreFixture.digest("e" + left),
                        List.of(Polygon.rectangle(left, 0, left + 3, 60)),
                        false,
                        EntryRules.ORDERED);
            case 1 -> it.store.removals().expire(month, false, EntryRules.ORDERED);
            default ->
                it.store
                    .removals()
                    .retract(
                        part(batch),
                        Optional.empty(),
                        batches.get(batch),
                        false,
                        EntryRules.ORDERED);
          });
      it.store.removals().finishWalks(Optional.of(StoreFixture.digest("e" + left)), month);
    }
    assertThat(answers.getFirst()).isEqualTo(answers.getLast());
  }

  private BatchPart part(int batch) {
    return new BatchPart(StoreFixture.key("b" + batch, batches.get(batch).places()), 0, 1);
  }

  /// Places repeat between batches.
  private static Drops draw(SplittableRandom random) {
    int drops = 2_000;
    var places = new Points(SPACE, random.ints(2L * drops, 0, 60).asDoubleStream().toArray());
    return new Drops(
        places, null, null, random.ints(drops, Days.FIRST, Days.FIRST + 360).toArray());
  }
}
