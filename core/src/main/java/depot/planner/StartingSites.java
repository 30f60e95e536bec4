package depot.planner;

import depot.cut.Cut;
import depot.cut.VacatedSites;
import depot.geometry.Points;
import depot.plan.Coverage;
import depot.plan.Plan;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;

/// Where the sites of any strategy's draft come from, and which of them outlive a removal. No purge
/// could tell a site that shows a removed drop from any other, so no draft may keep one.
record StartingSites(StrategyContext context) {
  /// Those of the earlier plan, or else the question's own. Moves are counted from these.
  Points given() {
    Plan earlier = context.earlier();
    return earlier != null
        ? earlier.newSites()
        : Objects.requireNonNullElse(context.question().from(), Points.of(context.space()));
  }

  /// The [#given] sites that show no drop which a cut has lost.
  Points givenOn(Cut cut) {
    Plan earlier = context.earlier();
    return earlier == null || cut.descendsFrom(earlier.coverage())
        ? given()
        : without(
            given(),
            VacatedSites.of(earlier, cut).get(earlier.fixedSites(), earlier.sites().size()));
  }

  /// The same, but a lost planner's sites come first.
  Points inheritedOrGivenOn(Cut cut) {
    return context
        .handover()
        .inherited()
        .map(lost -> surviving(lost.sites(), lost.cut(), cut))
        .orElseGet(() -> givenOn(cut));
  }

  /// Those of some sites for an earlier cut that show no drop which has been removed since. None is
  /// left if nothing tells any more which of them stood on drops.
  static Points surviving(Points sites, Coverage earlier, Cut cut) {
    return sites.isEmpty() || cut.descendsFrom(earlier)
        ? sites
        : VacatedSites.since(earlier, sites, cut)
            .map(vacated -> without(sites, vacated))
            .orElse(Points.of(sites.space()));
  }

  private static Points without(Points sites, BitSet gone) {
    return sites.select(IntStream.range(0, sites.size()).filter(site -> !gone.get(site)).toArray());
  }
}
