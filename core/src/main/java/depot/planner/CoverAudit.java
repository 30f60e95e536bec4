package depot.planner;

import depot.audit.BandAudit;
import depot.audit.DistanceBins;
import depot.cut.Cut;
import depot.cut.DistanceQuantile;
import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Certificate;
import depot.plan.PartialCover;
import depot.search.cells.Allowance;
import depot.spatial.Rounding;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/// Measures sites on a cut under [PartialCover].
record CoverAudit(PartialCover rule, Points fixed) {
  /// @param allowance on the cut that was audited
  record Result(SiteEvaluation evaluation, Allowance allowance) {}

  /// @param total the weight of the drops in scope, in thousandths
  Allowance allowance(long total) {
    long uncovered =
        rule.leaveOut()
            + BigDecimal.ONE
                .subtract(BigDecimal.valueOf(rule.share()))
                .multiply(BigDecimal.valueOf(total))
                .longValue();
    if (uncovered >= total) {
      throw new PlanStrategy.UnanswerableException(
          "leaveOut is %s, but all the drops weigh only %s; leave out less"
              .formatted(Weights.decimal(uncovered), Weights.decimal(total)));
    }
    return new Allowance(uncovered, total);
  }

  /// The published figures of some new sites, with no certificate yet.
  ///
  /// @param guess at the radius
  Result exact(Cut cut, Points newSites, double guess) {
    Points none = Points.of(fixed.space());
    Points all = fixed.concat(newSites);
    SiteEvaluation served =
        SiteEvaluation.exact(cut, all, Certificate.none(fixed.space()), cut.tally(all))
            .withoutUselessSites(fixed.size(), none);
    Allowance allowance =
        allowance(Arrays.stream(served.statistics().weightsInThousandths()).sum());
    double radius =
        Rounding.radiusUp(
            DistanceQuantile.of(
                cut, served.sites(), allowance.uncovered(), Math.min(guess, served.radius())));
    List<DistanceBins.Bin> bins = DistanceQuantile.beyond(cut, served.sites(), radius).bins();
    var beyond =
        new PartialCover.Beyond(
            bins.stream().mapToLong(DistanceBins.Bin::drops).sum(),
            Weights.decimal(bins.stream().mapToLong(DistanceBins.Bin::weight).sum()),
            bins.stream()
                .sorted(Comparator.comparingLong(DistanceBins.Bin::weight).reversed())
                .map(bin ->
                    new PartialCover.NearSite(
                        bin.key() - BandAudit.BINS, bin.drops(), Weights.decimal(bin.weight())))
                .toList());
    return new Result(
        served.withRadius(radius).withDetails(new PartialCover.Outcome(false, beyond)), allowance);
  }
}
