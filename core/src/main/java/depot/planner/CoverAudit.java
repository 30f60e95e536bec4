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
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/// The published figures of some sites on a cut under a [PartialCover], with no certificate yet.
///
/// @param allowance on that cut
record CoverAudit(SiteEvaluation evaluation, Allowance allowance) {
  /// @param guess at the radius
  static CoverAudit of(Model model, Cut cut, Points newSites, double guess) {
    Points fixed = model.fixed();
    Points none = Points.of(fixed.space());
    Points all = fixed.concat(newSites);
    SiteEvaluation served =
        SiteEvaluation.exact(cut, all, Certificate.none(fixed.space()), cut.tally(all))
            .withoutUselessSites(fixed.size(), none);
    Allowance allowance =
        model.allowance(Arrays.stream(served.statistics().weightsInThousandths()).sum());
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
    return new CoverAudit(
        served.withRadius(radius).withDetails(new PartialCover.Outcome(false, beyond)), allowance);
  }
}
