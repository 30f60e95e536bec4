package depot.planner;

import depot.geometry.Points;
import depot.planner.Mix.Option;
import depot.roads.RandomRoads;
import depot.roads.SnappedPlaces;
import java.util.Arrays;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// Tries every set of a [Mix]'s candidates. It tells whether a set can serve enough by the minimum
/// cut over all its subsets, and so needs no flow.
final class ExactMix {
  private final Mix mix;
  private final Set<Option> options;

  /// From each candidate, and then from the fixed depot, to each drop.
  private final double[][] trips;

  private final long allowed;

  ExactMix(Mix mix, Set<Option> options) {
    this.mix = mix;
    this.options = options;
    Points sites = mix.candidates.concat(mix.fixed);
    Points drops = mix.drops.places();
    int[][] drives = RandomRoads.allTimes(mix.map.graph());
    SnappedPlaces from = mix.map.stopIndex().snapWithLegs(sites);
    SnappedPlaces to = mix.map.stopIndex().snapWithLegs(drops);
    trips = new double[sites.size()][drops.size()];
    for (int site = 0; site < sites.size(); site++) {
      for (int drop = 0; drop < drops.size(); drop++) {
        trips[site][drop] =
            options.contains(Option.ROADS)
                ? (drives[from.stops()[site]][to.stops()[drop]]
                        + from.legMillis()[site]
                        + to.legMillis()[drop])
                    / 1000.0
                : sites.distance(site, drops, drop);
      }
    }
    allowed = options.contains(Option.COVER) ? mix.drops.weight() / 10 : 0;
  }

  /// The sets of candidates, as bits.
  IntStream sets() {
    return IntStream.range(0, 1 << mix.candidates.size());
  }

  double leastRadius(IntPredicate eligible) {
    double[] radii = Arrays.stream(trips).flatMapToDouble(Arrays::stream).sorted().toArray();
    int low = 0;
    for (int high = radii.length - 1; low < high; ) {
      int middle = (low + high) / 2;
      if (sets().filter(eligible).anyMatch(set -> serves(set, radii[middle]))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return radii[low];
  }

  boolean serves(int set, double radius) {
    int[] sites = sitesOf(set);
    var byReach = new long[1 << sites.length];
    for (int drop = 0; drop < mix.drops.size(); drop++) {
      int reach = 0;
      for (int site = 0; site < sites.length; site++) {
        reach |= trips[sites[site]][drop] <= radius ? 1 << site : 0;
      }
      byReach[reach] += mix.drops.weight(drop);
    }
    if (byReach[0] > allowed || !options.contains(Option.CAPACITY)) {
      return byReach[0] <= allowed;
    }
    for (int site = 0; site < sites.length; site++) {
      for (int some = 0; some < byReach.length; some++) {
        byReach[some] += (some >> site & 1) == 1 ? byReach[some ^ (1 << site)] : 0;
      }
    }
    return IntStream.range(0, byReach.length)
        .allMatch(
            some -> byReach[some] - 1000 * mix.capacity() * Integer.bitCount(some) <= allowed);
  }

  /// By weight, from the nearest site.
  double meanTrip(int set) {
    int[] sites = sitesOf(set);
    return IntStream.range(0, mix.drops.size())
            .mapToDouble(drop ->
                mix.drops.weight(drop)
                    * IntStream.of(sites).mapToDouble(site -> trips[site][drop]).min().orElse(0))
            .sum()
        / mix.drops.weight();
  }

  int setOf(Points sites) {
    return IntStream.range(0, mix.candidates.size())
        .filter(candidate ->
            IntStream.range(0, sites.size())
                .anyMatch(site -> sites.select(site).equals(mix.candidates.select(candidate))))
        .map(candidate -> 1 << candidate)
        .sum();
  }

  private int[] sitesOf(int set) {
    int all = set | (options.contains(Option.FIXED) ? 1 << mix.candidates.size() : 0);
    return IntStream.range(0, trips.length).filter(site -> (all >> site & 1) == 1).toArray();
  }
}
