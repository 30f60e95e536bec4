package depot.solver.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.BoxFetcher;
import depot.cut.Cut;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.cells.Allowance;
import depot.search.cells.CellRefiner;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BottleneckAssignmentTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  @Test
  void theRadiusIsThatOfHallsConditionAndNoSiteIsOver() {
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new SplittableRandom(seed);
      var places = new Points(PLANE, random.doubles(2L * random.nextInt(1, 60), -1, 1).toArray());
      long[] weights = random.longs(places.size(), 1, 5_000).toArray();
      var sites = new Points(PLANE, random.doubles(2L * random.nextInt(1, 5), -1, 1).toArray());
      long total = Arrays.stream(weights).sum();
      long[] capacities = random.longs(sites.size(), 1, 2 + 3 * total / sites.size()).toArray();
      var allowance = new Allowance(seed % 2 == 0 ? 0 : random.nextLong(total), total);
      var source =
          new LocalDropSource(
              PLANE,
              List.of(
                  PartitionSnapshot.of(
                      0, 1, List.of(Segment.of(new Drops(places, null, weights))))),
              ForkJoinPool.commonPool());
      Deadline never = Deadline.after(60, () -> 0);
      var refiner = new CellRefiner(new BoxFetcher(new Cut(source, source.pin(never), never, 60)));

      Optional<CellAssignment> found =
          new BottleneckAssignment(refiner, allowance, 1_000)
              .solve(refiner.coarsest(PLANE), sites, capacities, 1.001);

      assertThat(found.isPresent())
          .isEqualTo(Arrays.stream(capacities).sum() >= allowance.needed());
      if (found.isPresent()) {
        CellAssignment assignment = found.get();
        assertThat(mostServed(places, weights, sites, capacities, assignment.chord()))
            .as("seed %s", seed)
            .isGreaterThanOrEqualTo(allowance.needed());
        assertThat(mostServed(places, weights, sites, capacities, assignment.chord() / 1.0011))
            .as("seed %s", seed)
            .isLessThan(allowance.needed());
        long[] room = capacities.clone();
        long[] unserved = assignment.cells().boxes().weights().clone();
        for (CellAssignment.Row row : assignment.rows()) {
          room[row.site()] -= row.weight();
          unserved[row.cell()] -= row.weight();
        }
        assertThat(LongStream.concat(LongStream.of(room), LongStream.of(unserved)))
            .allMatch(left -> left >= 0);
        assertThat(Arrays.stream(unserved).sum()).isLessThanOrEqualTo(allowance.uncovered());
      }
    }
  }

  /// The least cut: some sites are full, and the drops that reach any other are served.
  private static long mostServed(
      Points places, long[] weights, Points sites, long[] capacities, double radius) {
    long least = Long.MAX_VALUE;
    for (long set = 0; set < 1 << sites.size(); set++) {
      BitSet full = BitSet.valueOf(new long[] {set});
      IntPredicate reachesAnother =
          place ->
              IntStream.range(0, sites.size())
                  .anyMatch(
                      site -> !full.get(site) && places.distance(place, sites, site) <= radius);
      least =
          Math.min(
              least,
              full.stream().mapToLong(site -> capacities[site]).sum()
                  + IntStream.range(0, places.size())
                      .filter(reachesAnother)
                      .mapToLong(place -> weights[place])
                      .sum());
    }
    return least;
  }
}
