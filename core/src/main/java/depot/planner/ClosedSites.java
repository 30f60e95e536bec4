package depot.planner;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Siting;
import depot.search.Problem;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Slack;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/// The places of the sites that a what-if closes. Every site must be farther than the clearance
/// from each.
final class ClosedSites {
  /// A site that may stand anywhere goes to the first of these multiples of the clearance at which
  /// it finds room.
  private static final double[] STEPS_IN_CLEARANCES = {1.001, 1.02, 1.5, 2.5, 4, 8};

  /// Any other site chooses among this many of the nearest places where it may stand.
  private static final int NEAREST_OPTIONS = 8;

  /// A site within this multiple of the clearance stands at its edge.
  private static final double EDGE_CLEARANCES = 1.05;

  private final Points places;
  private final double clearance;
  private final NearestNeighbourIndex index;

  ClosedSites(Points places, double clearance) {
    this.places = places;
    this.clearance = clearance;
    this.index = new NearestNeighbourIndex(places);
  }

  Points places() {
    return places;
  }

  double clearance() {
    return clearance;
  }

  boolean allows(Points sites, int site) {
    return index.distance(sites, site) > clearance * (1 + Slack.CHECKABLE);
  }

  boolean allowsAll(Points sites) {
    return places.isEmpty() || IntStream.range(0, sites.size()).allMatch(it -> allows(sites, it));
  }

  /// Whether a search, which knows of no ban, would probably draw this site into it.
  boolean isAtEdge(Points sites, int site) {
    return index.distance(sites, site) <= EDGE_CLEARANCES * clearance;
  }

  /// The sites, with each that is too near moved to where it may stand and best serves its own
  /// drops. One that has no such place is left out.
  ///
  /// @param drops some near the sites
  Points cleared(Points sites, Problem problem, Points drops) {
    if (allowsAll(sites)) {
      return sites;
    }
    var served = new HashMap<Integer, List<Integer>>();
    var nearest = new NearestNeighbourIndex(sites.concat(problem.fixed()));
    for (int drop = 0; drop < drops.size(); drop++) {
      served.computeIfAbsent(nearest.to(drops, drop), _ -> new ArrayList<>()).add(drop);
    }
    var cleared = new Points.Builder(sites.space());
    for (int site = 0; site < sites.size(); site++) {
      if (allows(sites, site)) {
        cleared.add(sites, site);
        continue;
      }
      List<Integer> own = served.getOrDefault(site, List.of());
      Points options = optionsFor(sites.select(site), problem.siting(), drops);
      IntStream.range(0, options.size())
          .boxed()
          .min(
              Comparator.comparingDouble(option ->
                  own.stream()
                      .mapToDouble(drop -> options.distance(option, drops, drop))
                      .max()
                      .orElse(0)))
          .ifPresent(option -> cleared.add(options, option));
    }
    return cleared.build();
  }

  private Points optionsFor(Points site, Siting siting, Points drops) {
    return switch (siting) {
      case Siting.Anywhere _ -> around(places.select(index.to(site, 0)));
      case Siting.AtDrops _ -> nearestAllowed(site, drops);
      case Siting.Among among -> nearestAllowed(site, among.candidates());
    };
  }

  private Points nearestAllowed(Points site, Points among) {
    double[] distances =
        IntStream.range(0, among.size()).mapToDouble(it -> among.distance(it, site, 0)).toArray();
    var chosen = new Points.Builder(site.space());
    while (chosen.size() < NEAREST_OPTIONS) {
      int nearest = 0;
      for (int place = 1; place < distances.length; place++) {
        nearest = distances[place] < distances[nearest] ? place : nearest;
      }
      if (distances.length == 0 || Double.isInfinite(distances[nearest])) {
        break;
      }
      distances[nearest] = Double.POSITIVE_INFINITY;
      if (allows(among, nearest)) {
        chosen.add(among, nearest);
      } else if (chosen.size() == 0) {
        // Many may be banned, and each would take a pass.
        IntStream.range(0, distances.length)
            .filter(it -> distances[it] <= 2 * clearance && !allows(among, it))
            .forEach(it -> distances[it] = Double.POSITIVE_INFINITY);
      }
    }
    return chosen.build();
  }

  /// Allowed places in all directions from a closed one.
  private Points around(Points closed) {
    Space space = closed.space();
    var centre = new double[space.components()];
    space.embed(closed.coordinates(), 0, centre, 0);
    var found = new Points.Builder(space);
    for (int step = 0; step < STEPS_IN_CLEARANCES.length && found.size() == 0; step++) {
      for (int code = 0; code < Math.powExact(3, centre.length); code++) {
        double[] vector = shifted(space, centre, code, STEPS_IN_CLEARANCES[step] * clearance);
        var place = new double[space.axes()];
        space.locate(vector, 0, place, 0);
        var option = new Points(space, place);
        if (option.firstError().isEmpty() && allows(option, 0)) {
          found.add(option, 0);
        }
      }
    }
    return found.build();
  }

  /// @param code its digits in base 3 give the direction. On the sphere only the tangential part
  ///   counts, and the result is not a number if there is none
  private static double[] shifted(Space space, double[] centre, int code, double length) {
    var way = new double[centre.length];
    for (int axis = 0, rest = code; axis < way.length; axis++, rest /= 3) {
      way[axis] = rest % 3 - 1;
    }
    double radial = space == Space.GEO ? dot(way, centre) / dot(centre, centre) : 0;
    IntStream.range(0, way.length).forEach(axis -> way[axis] -= radial * centre[axis]);
    double scale = length / Math.sqrt(dot(way, way));
    return IntStream.range(0, way.length).mapToDouble(i -> centre[i] + scale * way[i]).toArray();
  }

  private static double dot(double[] a, double[] b) {
    return IntStream.range(0, a.length).mapToDouble(axis -> a[axis] * b[axis]).sum();
  }
}
