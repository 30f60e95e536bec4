package depot.planner;

import depot.audit.AuditResult;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Question;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// The fewest new sites that reach a radius, each drop being served by the nearest.
final class NearestSitesEngine implements Engine {
  private static final double MAX_FINAL_PIN_SECONDS = 0.2;

  private final SearchContext context;
  private final Question question;
  private final BestSoFar best;

  private @Nullable SiteCountSearch search;
  private @Nullable AuditResult tally;

  NearestSitesEngine(SearchContext context) {
    this.context = context;
    this.question = context.question();
    this.best = context.best();
  }

  @Override
  public SearchTerms start(SearchStart start) {
    Cut cut = start.cut();
    search = null;
    if (start.keepsBound()) {
      best.replace(best.solution(), cut.coverage());
    } else {
      var cover = new GreedyRadiusCover(question, cut);
      Points net = cover.net(context.nets(cut));
      Points sites = cover.completed(cover.covering(net));
      Points witnesses = cover.witnesses(net, sites);
      var weights = new long[witnesses.size()];
      Arrays.fill(weights, 1);
      best.replace(
          new Solution(sites, question.radius()),
          new PlainBound(new Certificate(witnesses, weights, 0), witnesses.size()),
          cut.coverage());
    }
    if (start.isFinal()) {
      return SearchTerms.NO_SEARCH;
    }
    context.timer().charge("solve");
    if (context.deadline().passed()) {
      return SearchTerms.NO_SEARCH;
    }
    // A trial of the final audits tells how much time to leave for them.
    cut.tally(context.fixed().concat(best.sites()));
    double tallySeconds = context.timer().charge("audit");
    search = new SiteCountSearch(question, best, cut, context.nets(cut), tallySeconds);
    return SearchTerms.reserving(
        2 * (Math.min(start.pinSeconds(), MAX_FINAL_PIN_SECONDS) + tallySeconds));
  }

  @Override
  public void improve(Scheduler scheduler) {
    if (search != null) {
      search.run(scheduler);
    }
  }

  /// The next attempt to publish asks for the same sites' tally, which the nodes then compute only
  /// over the drops that are new.
  @Override
  public Fit absorb(Cut cut, boolean inHaste) {
    var cover = new GreedyRadiusCover(question, cut);
    Points sites = best.sites();
    tally = cut.tally(context.fixed().concat(sites));
    if (!cover.isMetBy(tally.radius())) {
      sites = cover.completed(sites);
      tally = cut.tally(context.fixed().concat(sites));
    }
    best.replace(new Solution(sites, question.radius()), cut.coverage());
    return Fit.GOOD;
  }

  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    Points fixed = context.fixed();
    return best.proving(
        SiteEvaluation.exact(
                cut,
                fixed.concat(best.sites()),
                Certificate.none(fixed.space()),
                Objects.requireNonNull(tally))
            .withoutUselessSites(fixed.size(), Points.of(fixed.space())),
        0);
  }
}
