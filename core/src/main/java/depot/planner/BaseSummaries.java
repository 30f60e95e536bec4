package depot.planner;

import depot.cut.Cut;
import depot.cut.HoleFetcher;
import depot.cut.NetCache;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.search.HoleMap;
import depot.search.HoleSource;
import depot.search.HullSource;
import depot.search.NetSource;
import depot.search.NetSource.Coreset;
import depot.search.workingset.NetSizes;
import depot.solver.Neighbourhood;
import depot.spatial.Area;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The summaries of a [WhatIf]'s drops on one cut. If it only narrows the area of the plan that it
/// starts from, they are those that are remembered for that plan, cut down to the area.
final class BaseSummaries {
  private final SearchContext context;
  private final Cut wideCut;
  private final NetCache cache;

  /// All of space, unless the summaries are of more drops.
  private final Area area;

  private @Nullable NetFetcher nets;
  private @Nullable Points coarseNet;

  BaseSummaries(SearchContext context, WhatIf whatIf, Plan source, Cut cut) {
    Scope own = context.question().scope();
    Scope theirs = source.question().scope();
    boolean narrows = !theirs.equals(own) && whatIf.isWithinScopeOf(source);
    Planner wide = narrows ? whatIf.planner().within(theirs) : context.planner();
    Scope limit = narrows ? own : Scope.EVERYTHING;
    this.context = context;
    this.cache = wide.cache();
    this.area = Area.ofPlaces(context.space(), limit.within(), limit.exclude());
    this.wideCut =
        narrows
            ? new Cut(
                wide.drops(),
                cut.coverage(),
                cut.clock(),
                cut.timeoutSeconds(),
                cut.ancestry(),
                new AtomicReference<>())
            : cut;
  }

  /// It may have drops outside the [#area].
  Cut wideCut() {
    return wideCut;
  }

  Area area() {
    return area;
  }

  /// It may lack the newest places.
  Points coarseNet() {
    if (coarseNet == null) {
      coarseNet = inArea(nets().fetch(0, NetSizes.coarse(context.question().k())).points());
    }
    return coarseNet;
  }

  /// The finest that is at hand. On a cluster a finer one would take too long to fetch.
  Coreset netOf(Neighbourhood near) {
    int k = context.question().k();
    int least = wideCut.drops().acceptsWrites() ? NetSizes.coarse(k) : NetSizes.forPacking(k);
    Coreset all = nets().fetch(0, Math.max(nets().cachedCells(), least));
    return new Coreset(inArea(near.select(all.points())), all.error());
  }

  /// For a search for the bound.
  NetSource netsInArea() {
    NetFetcher wide = nets();
    return new NetSource() {
      @Override
      public Coreset fetch(double error, int budget) {
        Coreset all = wide.fetch(error, budget);
        return new Coreset(inArea(all.points()), all.error());
      }

      @Override
      public int cachedCells() {
        return wide.cachedCells();
      }
    };
  }

  /// They may reach beyond the [#area].
  HullSource hulls() {
    return nets().hulls();
  }

  HoleSource holes() {
    HoleSource wide = new HoleFetcher(wideCut, cache, context.planner().heapBytes()).hurried();
    return new HoleSource() {
      @Override
      public long drops() {
        return wide.drops();
      }

      @Override
      public long heapBytes() {
        return wide.heapBytes();
      }

      @Override
      public Optional<HoleMap> fetch(Points guide, double diagonal, BooleanSupplier abandoned) {
        return wide.fetch(guide, diagonal, abandoned).map(map -> new HolesInArea(map, area));
      }

      @Override
      public Optional<HoleMap> remembered(Points guide, double diagonal) {
        return wide.remembered(guide, diagonal).map(map -> new HolesInArea(map, area));
      }
    };
  }

  /// A disc's hole holds for the drops in an area if all that are within it of the disc lie there.
  private record HolesInArea(HoleMap wide, Area area) implements HoleMap {
    @Override
    public double bound(double[] centre, double radius) {
      return ifInside(centre, radius, wide.bound(centre, radius));
    }

    @Override
    public double estimate(double[] centre, double radius) {
      return ifInside(centre, radius, wide.estimate(centre, radius));
    }

    private double ifInside(double[] centre, double radius, double hole) {
      return Double.isFinite(hole)
              && area.overlapWithBall(new Points(area.space(), centre), 0, radius + hole)
                  == Area.Overlap.ALL
          ? hole
          : Double.POSITIVE_INFINITY;
    }
  }

  private Points inArea(Points drops) {
    return area.within().isEmpty() && area.exclude().isEmpty()
        ? drops
        : drops.select(
            IntStream.range(0, drops.size())
                .parallel()
                .filter(drop -> area.contains(drops.coordinates(), drops.offset(drop)))
                .toArray());
  }

  private NetFetcher nets() {
    if (nets == null) {
      nets = NetFetcher.fromCache(wideCut, cache, context.planner().maxCells());
    }
    return nets;
  }
}
