package depot.cut;

import depot.audit.AuditResult;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Siting;
import depot.query.DropLookupQuery;
import depot.query.NearestDropsQuery;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/// Finds the sites that stood on a drop which has since been removed, and so still show it. A purge
/// withdraws the plans that have one, and no plan keeps one across the removal.
public final class VacatedSites {
  /// A site this near to a drop shows it: a millimetre on the Earth, and otherwise the same part of
  /// its largest coordinate.
  private static final double ON_A_DROP = 1.6e-10;

  /// In the same unit: a micrometre, a thousand times the rounding error of a distance.
  private static final double ROUNDING = 1.6e-13;

  private static final double EARTH_RADIUS_METRES = 6.4e6;

  /// A query looks strictly within its distance, which must be positive at the origin too.
  private static final double MIN_WITHIN = 1e-100;

  private VacatedSites() {}

  /// Among all of a plan's sites, its fixed depots too. A search rounds a site that it puts on a
  /// drop, and a pole has many coordinates. So this asks whether some drop is still as near as the
  /// plan says.
  public static BitSet of(Plan plan, Cut cut) {
    Points sites = plan.sites();
    int[] onDrops =
        IntStream.range(0, sites.size())
            .filter(site -> distanceToDrop(plan, site) <= ON_A_DROP * scale(sites, site))
            .toArray();
    return farFromDrops(
        sites, onDrops, site -> distanceToDrop(plan, site) + ROUNDING * scale(sites, site), cut);
  }

  /// Which of any places do not show a drop of a cut.
  public static BitSet withoutDrop(Points places, Cut cut) {
    int[] all = IntStream.range(0, places.size()).toArray();
    return farFromDrops(places, all, place -> ON_A_DROP * scale(places, place), cut);
  }

  /// Those of some sites that have no drop within their limit.
  private static BitSet farFromDrops(
      Points sites, int[] suspects, IntToDoubleFunction limit, Cut cut) {
    var vacated = new BitSet();
    if (suspects.length == 0) {
      return vacated;
    }
    BitSet exact = cut.ask(new DropLookupQuery(sites.select(suspects)));
    IntStream.range(0, suspects.length)
        .filter(i -> !exact.get(i))
        .forEach(i -> vacated.set(suspects[i]));
    int[] others = vacated.stream().toArray();
    if (others.length == 0) {
      return vacated;
    }
    double[] limits = IntStream.of(others).mapToDouble(limit).toArray();
    Points asked = sites.select(others);
    double within = 2 * DoubleStream.of(limits).max().orElseThrow();
    cut.ask(new NearestDropsQuery(asked, within)).findings().stream()
        .filter(found -> distance(asked, found) <= limits[found.site()])
        .forEach(found -> vacated.clear(others[found.site()]));
    return vacated;
  }

  /// Among sites that were chosen for an earlier cut of the same partitions. Empty if that cut can
  /// no longer be read, as after a purge or a loss.
  public static Optional<BitSet> since(Coverage earlier, Points sites, Cut cut) {
    double within =
        IntStream.range(0, sites.size())
            .mapToDouble(site -> 2 * ON_A_DROP * scale(sites, site))
            .reduce(MIN_WITHIN, Math::max);
    AuditResult before = cut.askEarlier(earlier, new NearestDropsQuery(sites, within)).orElse(null);
    if (before == null) {
      return Optional.empty();
    }
    List<AuditResult.Finding> under =
        before.findings().stream()
            .filter(found -> distance(sites, found) <= ON_A_DROP * scale(sites, found.site()))
            .toList();
    double[] drops =
        under.stream().flatMapToDouble(found -> DoubleStream.of(found.drop())).toArray();
    BitSet left = cut.ask(new DropLookupQuery(new Points(sites.space(), drops)));
    var vacated = new BitSet();
    IntStream.range(0, under.size())
        .filter(i -> !left.get(i))
        .forEach(i -> vacated.set(under.get(i).site()));
    return Optional.of(vacated);
  }

  private static double distance(Points sites, AuditResult.Finding found) {
    return sites.distance(found.site(), Points.of(sites.space(), found.drop()), 0);
  }

  /// From a site to its nearest drop, as far as the plan tells.
  private static double distanceToDrop(Plan plan, int site) {
    boolean fixed = site < plan.fixedSites();
    Plan.SiteStatistics statistics = plan.statistics();
    Siting siting = plan.question().siting();
    if (!fixed && siting instanceof Siting.AtDrops) {
      return 0;
    } else if (statistics == null) {
      return fixed || siting instanceof Siting.Among ? Double.POSITIVE_INFINITY : 0;
    } else if (!statistics.serves(site)) {
      return Double.POSITIVE_INFINITY;
    }
    return Objects.requireNonNullElse(statistics.nearest(), statistics.radii())[site];
  }

  /// The length to which the rounding errors at a site are proportional.
  private static double scale(Points sites, int site) {
    return sites.space() == Space.GEO
        ? EARTH_RADIUS_METRES
        : DoubleStream.of(sites.at(site)).map(Math::abs).max().orElseThrow();
  }
}
