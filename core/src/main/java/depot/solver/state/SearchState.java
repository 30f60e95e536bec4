package depot.solver.state;

import depot.geometry.Points;
import depot.plan.Siting;
import depot.search.Auditor;
import depot.search.Problem;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.search.schedule.SiteSchedule;
import depot.search.workingset.NetRefiner;
import depot.search.workingset.WorkingSet;
import depot.solver.index.BucketIndex;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// One independent search for sites: its threads, its time, and its index of the working set. The
/// index holds a coarse net at first, then each finer one, and with them the drops that audits
/// find.
///
/// Sites are vectors here, and lengths are chords.
public final class SearchState {
  /// What all the searches of a portfolio share.
  ///
  /// @param nets with the first net taken up
  /// @param candidates null unless sites must be chosen among some
  public record SharedState(
      Problem problem,
      WorkingSet workingSet,
      NetRefiner<BucketIndex> nets,
      @Nullable BucketIndex candidates,
      Incumbent incumbent,
      SiteSchedule schedule) {}

  private final SharedState shared;
  private final Scheduler scheduler;
  private final ParallelLoop loop;
  private final NetRefiner<BucketIndex> nets;
  private final double[][] fixed;
  private BucketIndex drops;
  private Points extraPositions;

  public SearchState(SharedState shared, Scheduler scheduler, ParallelLoop loop) {
    this.shared = shared;
    this.scheduler = scheduler;
    this.loop = loop;
    nets = shared.nets().copy();
    fixed = Vec.unpack(Vectors.of(problem().fixed()));
    drops = nets.current().copy();
    extraPositions = Points.of(problem().space());
  }

  public Problem problem() {
    return shared.problem();
  }

  public Incumbent incumbent() {
    return shared.incumbent();
  }

  public SiteSchedule schedule() {
    return shared.schedule();
  }

  /// The whole span of this search.
  public Scheduler scheduler() {
    return scheduler;
  }

  public ParallelLoop loop() {
    return loop;
  }

  /// The index of the working set. [#refine] replaces it.
  public BucketIndex drops() {
    return drops;
  }

  /// Where sites may stand, if not anywhere.
  public BucketIndex positions() {
    return shared.candidates() == null ? drops : shared.candidates();
  }

  public double[][] fixed() {
    return fixed;
  }

  /// These sites, then the fixed depots.
  public double[][] withFixed(double[][] sites) {
    return Vec.concat(sites, fixed);
  }

  /// The radius over the working set.
  public double radiusOf(double[][] sites) {
    return drops.radiusOf(withFixed(sites), loop);
  }

  /// The nearest points at which these sites may stand.
  public Points locate(double[][] sites) {
    if (problem().siting() instanceof Siting.Anywhere) {
      return Vec.pack(sites).locate(problem().space());
    }
    var points = new Points.Builder(problem().space(), sites.length);
    loop.map(sites.length, site -> positions().nearest(sites[site]))
        .forEach(drop -> points.add(drop.bucket().drops(), drop.index()));
    return points.build();
  }

  /// Audits sites and adds the violators to the working set. Empty if the time is over first.
  public Optional<Auditor.AuditFindings> audit(double[][] sites, double threshold) {
    return awaitAudit(incumbent().startAudit(locate(sites), threshold));
  }

  /// The same for an audit that has been started.
  public Optional<Auditor.AuditFindings> awaitAudit(AsyncCall<Auditor.AuditFindings> audit) {
    Optional<Auditor.AuditFindings> findings = scheduler.await(audit);
    findings.ifPresent(found -> add(found.violators()));
    return findings;
  }

  /// Adds the drops nearest to some points. A net holds only one in each cell, and seldom the best
  /// for a site to stand at.
  public void addDropsNear(double[][] points) {
    double[] bucketRadii =
        Arrays.stream(points)
            .mapToDouble(at -> drops.nearest(at).bucket().radius())
            .sorted()
            .toArray();
    double within = bucketRadii[bucketRadii.length / 2] / 2;
    scheduler
        .await(incumbent().startNearest(Vec.pack(points).locate(problem().space()), within))
        .ifPresent(this::add);
  }

  /// Adds points at which sites may stand to this search's index. They stay out of the working set,
  /// in which a certificate's rows are chosen: only a query of the cut shows that a point is a
  /// drop.
  public void addPositions(Points points) {
    drops.add(points, loop);
    extraPositions = extraPositions.concat(points);
  }

  private void add(Points found) {
    drops.add(found, loop);
    shared.workingSet().add(found);
  }

  public boolean isWaitingForNet() {
    return nets.isWaiting();
  }

  /// Whether a finer net has arrived, and there is time to use it.
  public boolean canRefine() {
    return nets.canRefine() && schedule().hasTimeForNewNet();
  }

  /// Takes up a finer net if it can, and says whether [#drops] has been replaced.
  public boolean refine() {
    return canRefine() && refine(scheduler);
  }

  /// The same, after waiting up to the end of a span for the net.
  public boolean refine(Scheduler wait) {
    boolean finer =
        schedule().hasTimeForNewNet()
            && nets.refine(wait.until(() -> !schedule().hasTimeForNewNet()))
            && nets.current().netSize() > drops.netSize();
    if (finer) {
      drops = nets.current().copy();
      drops.add(extraPositions.concat(shared.workingSet().added()), loop);
    }
    return finer;
  }
}
