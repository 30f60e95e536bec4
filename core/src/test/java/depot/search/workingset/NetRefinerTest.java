package depot.search.workingset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Siting;
import depot.search.Deadline;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import depot.search.schedule.SiteSchedule;
import depot.search.schedule.WorkClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class NetRefinerTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final Points DROPS = Points.of(PLANE, 1, 2, 3, 4);

  private final List<Integer> budgets = new ArrayList<>();
  private final Scheduler scheduler = new Scheduler(1, Deadline.after(10, new WorkClock()), 1);

  @Test
  void netsForSitesGrowEightfoldUpToWhatTheTimeCanUse() {
    NetRefiner<Integer> nets = forSites(1);
    assertThat(budgets).containsExactly(128_000, 1_024_000);
    assertThat(nets.refine()).isTrue();
    assertThat(nets.current()).isEqualTo(1_024_000);
    assertThat(nets.refine()).isFalse();
  }

  @Test
  void noNetFollowsOneThatHoldsEveryDrop() {
    var _ = forSites(0);
    assertThat(budgets).containsExactly(128_000);
  }

  @Test
  void theBoundFetchesOnlyMuchFinerNetsAndACopyTakesThemUpApart() {
    NetRefiner<Integer> nets =
        NetRefiner.forBound(workingSet(1), 10, 1, scheduler, (net, _) -> net.size());
    assertThat(nets.refine()).isTrue();
    NetRefiner<Integer> copy = nets.copy();
    nets.request(60_000, 1);
    nets.request(90_000, 1);
    assertThat(budgets).containsExactly(50_000, 90_000);
    assertThat(nets.refine()).isTrue();
    assertThat(copy.current()).isEqualTo(50_000);
    assertThat(copy.refine()).isTrue();
    assertThat(copy.current()).isEqualTo(90_000);
  }

  @Test
  void aNetThatArrivesAfterTheSearchIsNotIndexed() {
    WorkingSet closed = workingSet(1);
    closed.close();
    assertThatThrownBy(
            NetRefiner.forBound(closed, 10, 1, scheduler, (net, _) -> net.size())::refine)
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void theOldestAddedDropsAreForgottenFirst() {
    WorkingSet workingSet = workingSet(1);
    Points many = new Points(PLANE, new double[2 * 400_000]);
    workingSet.add(many);
    workingSet.add(DROPS);
    workingSet.add(many);
    assertThat(workingSet.added()).isEqualTo(DROPS.concat(many));
  }

  private NetRefiner<Integer> forSites(double error) {
    return NetRefiner.forSites(
        workingSet(error),
        new Problem(PLANE, 2_000, Siting.ANYWHERE),
        1,
        false,
        new SiteSchedule(scheduler),
        (net, _) -> net.size());
  }

  /// Each net fills its budget with drops on a line.
  private WorkingSet workingSet(double error) {
    return new WorkingSet(
        PLANE,
        (_, budget) -> {
          budgets.add(budget);
          var line = new double[2 * budget];
          Arrays.setAll(line, at -> at % 2 == 0 ? at : 0);
          return new NetSource.Coreset(new Points(PLANE, line), error);
        });
  }
}
