package depot.planner;

import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Goal;
import depot.plan.PlanProgress;
import depot.search.Bound;
import depot.search.Deadline;
import depot.search.Solution;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Passes on what a search finds: its progress to whoever asked, and its drafts to the planner that
/// may have to replace this one. Safe to share between threads.
///
/// A draft does not say for which allowance and capacities its certificate holds. Both planners
/// derive them from the draft's cut, so only a search that began on that cut sends drafts.
final class SearchReports implements BestSoFar.Observer {
  private final Model model;
  private final Deadline clock;
  private final Consumer<PlanProgress> progress;
  private final DraftHandover handover;

  /// Null while no drafts are sent.
  private @Nullable Coverage cut;

  private long uncovered;
  private @Nullable Solution sites;
  private Points spareSites;
  private Certificate certificate;

  /// @param clock began when the question was asked
  SearchReports(
      Model model, Deadline clock, Consumer<PlanProgress> progress, DraftHandover handover) {
    this.model = model;
    this.clock = clock;
    this.progress = progress;
    this.handover = handover;
    this.spareSites = Points.of(model.space());
    this.certificate = Certificate.none(model.space());
  }

  /// @param allowed what a certificate must let be left out. It depends on the cut alone
  synchronized void beginDrafts(Coverage searched, long allowed) {
    cut = searched;
    uncovered = allowed;
    sites = null;
    certificate = Certificate.none(model.space());
  }

  synchronized void endDrafts() {
    cut = null;
  }

  /// See [SearchDraft].
  synchronized void setSpareSites(Points places) {
    spareSites = places;
  }

  @Override
  public synchronized void sites(Solution latest) {
    sites = latest;
    send();
  }

  @Override
  public synchronized void bound(Bound offered) {
    if (cut != null
        && model.goal() instanceof Goal.MinRadius goal
        && offered.radius() > certificate.lowerBound()
        && offered.sitesAllowing(uncovered) > goal.k()) {
      certificate = offered.certificate();
      send();
    }
  }

  @Override
  public void progress(BestSoFar best) {
    double seconds = clock.secondsElapsed();
    switch (model.goal()) {
      case Goal.MinRadius _ ->
          progress.accept(
              new PlanProgress(seconds, model.published(best.radius()), best.bound().radius()));
      case Goal.MinSites goal ->
          progress.accept(
              new PlanProgress(seconds, goal.radius(), 0, best.sites().size(), best.leastSites()));
      case Goal.Score _ -> {}
    }
  }

  private void send() {
    if (cut != null && sites != null) {
      handover.offer(new SearchDraft(cut, sites.sites(), sites.radius(), spareSites, certificate));
    }
  }
}
