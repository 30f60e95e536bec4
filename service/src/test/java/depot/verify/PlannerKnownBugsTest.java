package depot.verify;

import static depot.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Question;
import depot.plan.SolidDiscs;
import depot.planner.DraftHandover;
import depot.planner.LocalPlanner;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.planner.SearchDraft;
import depot.query.LocalDropSource;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import depot.spatial.Area;
import depot.verify.ScaledDiscs.InvalidDiscException;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/// The open bugs of the planner and the verifier. See "Known issues" in the README.
class PlannerKnownBugsTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  @Test
  void theVerifierKeepsFewOfTheDropsThatHaveYetToFillADisc() throws InvalidDiscException {
    var disc =
        new SolidDiscs(
            Points.of(PLANE, 0, 0), new double[] {2}, new double[] {0.002}, new long[] {1});
    var certificate =
        new Certificate(Points.of(PLANE), new long[0], 1, disc, Certificate.Centres.ANYWHERE);
    var check = new DiscSolidityCheck(new ScaledDiscs(certificate, 1), 1);
    var drops = new Points(PLANE, new SplittableRandom(1).doubles(200_000, -1, 1).toArray());

    check.accept(new ReferenceGeometry(PLANE).vectors(drops));

    expectFailure(
        "KL26",
        "the drops held",
        () -> assertThat(check.heldDrops()).as("the drops held").isLessThan(drops.size() / 2));
  }

  @Test
  void aCurveOffersItsDraftsToAStandby() {
    var drafts = new ConcurrentLinkedQueue<SearchDraft>();
    var standby =
        new DraftHandover() {
          @Override
          public Optional<SearchDraft> inherited() {
            return Optional.empty();
          }

          @Override
          public void offer(SearchDraft draft) {
            drafts.add(draft);
          }
        };
    var drops = new Points(PLANE, new SplittableRandom(1).doubles(4_000).toArray());
    var source =
        new LocalDropSource(
            PLANE, LocalPlanner.of(List.of(drops)).partitions(), ForkJoinPool.commonPool());
    var planner = new Planner(source, PlanPublisher.ALONE, InstantSource.system(), 1);
    Consumer<List<Integer>> ask =
        ks -> {
          drafts.clear();
          Question question = Question.sites(ks).withSeconds(0.1).withThreads(1);
          Deadline deadline = Deadline.after(question.seconds(), new WorkClock());
          assertThat(planner.answer(question, deadline, null, _ -> {}, standby))
              .isInstanceOf(PlanOutcome.Issued.class);
        };
    ask.accept(List.of(20));
    assertThat(drafts).isNotEmpty();

    ask.accept(List.of(10, 20));

    expectFailure(
        "KL18", "a curve's drafts", () -> assertThat(drafts).as("a curve's drafts").isNotEmpty());
  }

  @Test
  void aDropIsTestedAgainstFewOfTheTeethOfAComb() {
    int teeth = 10_000;
    var ring = new Points.Builder(PLANE);
    for (int tooth = 0; tooth < teeth; tooth++) {
      ring.addAll(Points.of(PLANE, tooth, 1, tooth + 0.5, 100));
    }
    ring.addAll(Points.of(PLANE, teeth, 0, 0, 0, 0, 1));
    var tests = new AtomicLong();
    Area comb = Area.metered(PLANE, List.of(new Polygon(List.of(ring.build()))), tests::addAndGet);

    assertThat(comb.contains(new double[] {teeth / 2.0 + 0.5, 50}, 0)).isTrue();

    expectFailure(
        "KL18",
        "the edges tested",
        () -> assertThat(tests.get()).as("the edges tested").isLessThan(teeth / 10));
  }
}
