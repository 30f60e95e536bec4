package depot.cluster.archive;

import depot.cluster.partition.BegunLoads;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.legacy.Level4Subject;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.SolidDiscs;
import depot.planner.PlanPublisher;
import depot.search.Deadline;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// Small plans, no two alike.
public final class SamplePlans {
  /// In place of a version, for a partition that the plan lacks.
  static final long MISSING = -1;

  private static final AtomicLong made = new AtomicLong();

  private SamplePlans() {}

  public static PlanListing listed(long id) {
    Plan plan = at(null, 1);
    return new PlanListing(
        id,
        Instant.EPOCH,
        PlanHeader.of("request", Level4Subject.of(plan.question()), plan, PlanBody.of(plan)),
        List.of("n0"),
        false);
  }

  /// The same plan on a cut that begins now.
  public static Plan issuedBy(PlanPublisher publisher, Plan plan) {
    Instant now =
        publisher
            .beginCut(InstantSource.system(), Deadline.after(60, System::nanoTime))
            .orElseThrow();
    return issuedAt(now, plan);
  }

  static Plan issuedAt(Instant time, Plan plan) {
    return copy(plan, time, plan.question(), plan.leftOut());
  }

  /// A complete plan whose polygon leaves a drop out.
  static Plan leavingOutADrop(@Nullable String name) {
    Plan plan = at(name, 1, 1);
    var triangle = new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, 8, 8, 9, 8, 9, 9, 8, 8)));
    var scope = new Scope(List.of(), List.of(), List.of(triangle));
    var question =
        Question.of(1, 0).withAllowPartial(true).withOneRound(true).withName(name).withScope(scope);
    return copy(plan, plan.issuedAt(), question, new TreeMap<>(Map.of(0, 1L)));
  }

  /// A plan of partitions that each have as many open loads as they may, with the longest ids.
  static Plan withMostOpenLoads(int partitions) {
    return withOpenLoads(partitions, BegunLoads.shareBytes(partitions));
  }

  static Plan withOpenLoads(int partitions, int shareBytes) {
    Plan plan = at(null, LongStream.generate(() -> 1).limit(partitions).toArray());
    var loads = new ArrayList<OpenLoad>();
    int roomBytes = shareBytes;
    for (int load = 0; load < 4_096; load++) {
      String id = "€".repeat(124) + load;
      roomBytes -= BegunLoads.bytesOf(id);
      if (roomBytes < 0) {
        break;
      }
      IntStream.range(0, partitions).forEach(p -> loads.add(new OpenLoad(p, id, 2, 1)));
    }
    Coverage cut = plan.coverage().withOpenLoads(loads);
    return copy(plan, plan.issuedAt(), plan.question(), plan.leftOut(), plan.certificate(), cut);
  }

  /// A plan whose certificate has one disc.
  public static Plan withADisc() {
    Plan plan = at(null, 1);
    Certificate rows = plan.certificate();
    var disc =
        new SolidDiscs(
            Points.of(Space.EUCLIDEAN_2, 1, 2), new double[] {2}, new double[] {0}, new long[] {5});
    var certificate =
        new Certificate(rows.rows(), rows.weights(), rows.lowerBound(), disc, rows.centres());
    return copy(plan, plan.issuedAt(), plan.question(), plan.leftOut(), certificate);
  }

  private static Plan copy(
      Plan plan, Instant issuedAt, Question question, SortedMap<Integer, Long> leftOut) {
    return copy(plan, issuedAt, question, leftOut, plan.certificate());
  }

  private static Plan copy(
      Plan plan,
      Instant issuedAt,
      Question question,
      SortedMap<Integer, Long> leftOut,
      Certificate certificate) {
    return copy(plan, issuedAt, question, leftOut, certificate, plan.coverage());
  }

  private static Plan copy(
      Plan plan,
      Instant issuedAt,
      Question question,
      SortedMap<Integer, Long> leftOut,
      Certificate certificate,
      Coverage cut) {
    return Plan.builder(question, plan.sites(), plan.radius())
        .issuedAt(issuedAt)
        .coverage(cut)
        .missing(plan.missing())
        .certificate(certificate)
        .leftOut(leftOut)
        .labels(plan.labels())
        .build();
  }

  public static Plan at(@Nullable String name, long... versions) {
    List<Coverage.Entry> covered =
        IntStream.range(0, versions.length)
            .filter(partition -> versions[partition] != MISSING)
            .mapToObj(partition -> new Coverage.Entry(partition, versions[partition], 5))
            .toList();
    return Plan.builder(
            Question.of(1, 0).withAllowPartial(true).withOneRound(true).withName(name),
            Points.of(Space.EUCLIDEAN_2, 0.1, 0.2),
            3)
        .issuedAt(Instant.ofEpochSecond(made.incrementAndGet()))
        .coverage(new Coverage(covered))
        .missing(
            IntStream.range(0, versions.length)
                .filter(p -> versions[p] == MISSING)
                .boxed()
                .toList())
        .certificate(
            new Certificate(Points.of(Space.EUCLIDEAN_2, 0, 0.3, 4.1, 0), new long[] {7, 7}, 2))
        .build();
  }
}
