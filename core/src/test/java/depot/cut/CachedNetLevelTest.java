package depot.cut;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.planner.Plans;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.search.Deadline;
import depot.search.NetSource.Coreset;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CachedNetLevelTest {
  private static final int BUDGET = 1_800;

  private final NetCache memory = new NetCache();
  private int trips;

  @Test
  void aStaleNetSavesTheRoundTripsThatFindTheLevel() {
    sample(square(20_000, 1), memory);
    assertThat(trips).isGreaterThan(1);
    Coreset unaided = sample(square(60_000, 1), new NetCache());

    assertThat(sample(square(60_000, 1), memory)).isEqualTo(unaided);
    assertThat(trips).isOne();
  }

  @Test
  void aLevelThatNoLongerFitsCostsOnlyRoundTrips() {
    for (double side : new double[] {1e-3, 1e3}) {
      var misled = new NetCache();
      sample(square(20_000, 1), misled);

      Coreset net = sample(square(60_000, side), misled);

      assertThat(net.points().size()).isBetween(BUDGET / 2, BUDGET);
      assertThat(net.error()).isLessThan(side / 10);
    }
  }

  /// They become rows of a certificate, so they must be drops of the cut.
  @Test
  void outermostDropsAreRememberedOnlyForCutsThatHoldThem() {
    var drops = new Counted(Plans.drops(List.of(square(20_000, 1), square(600, 1))));
    Deadline clock = Deadline.after(60, System::nanoTime);
    var cut = new Cut(drops, drops.pin(clock), clock, 60);
    Coreset net = new NetFetcher(cut, memory, BUDGET).fetch(0, BUDGET);
    Points ofAll = new NetFetcher(cut, memory, BUDGET).outermost(net);
    trips = 0;

    assertThat(new NetFetcher(cut, memory, BUDGET).outermost(net)).isEqualTo(ofAll);
    assertThat(trips).isZero();
    Cut partial = cut.restrictedTo(Set.of(ShardId.root(0)));
    assertThat(new NetFetcher(partial, memory, BUDGET).outermost(net))
        .isEqualTo(new NetFetcher(partial).outermost(net))
        .isNotEqualTo(ofAll);
  }

  private static Points square(int drops, double side) {
    return new Points(
        Space.EUCLIDEAN_2, new SplittableRandom(drops).doubles(2L * drops, 0, side).toArray());
  }

  private Coreset sample(Points all, NetCache remembered) {
    trips = 0;
    var drops = new Counted(Plans.drops(List.of(all)));
    Deadline clock = Deadline.after(60, System::nanoTime);
    return new NetFetcher(new Cut(drops, drops.pin(clock), clock, 60), remembered, BUDGET)
        .fetch(0, BUDGET);
  }

  private final class Counted implements DropSource {
    private final DropSource drops;

    Counted(DropSource drops) {
      this.drops = drops;
    }

    @Override
    public Space space() {
      return drops.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return drops.partitions();
    }

    @Override
    public Coverage pin(Deadline timeout) {
      return drops.pin(timeout);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline timeout) {
      trips++;
      return drops.ask(cut, query, timeout);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
