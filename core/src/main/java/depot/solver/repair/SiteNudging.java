package depot.solver.repair;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Auditor;
import depot.search.schedule.Scheduler;
import depot.solver.greedy.FarthestFirst;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Brings new drops within a given radius of sites that may stand anywhere, by shifting each site a
/// little. Searched sites are tight everywhere, so each such drop would otherwise cost a site.
///
/// It projects: a drop beyond the radius pulls its nearest site just within it. Audits supply the
/// drops, and a hole that does not close gets a site of its own.
public final class SiteNudging {
  private static final int MAX_ROUNDS = 40;
  private static final int SWEEPS_PER_ROUND = 60;
  private static final int OPERATIONS_PER_DROP = 100;

  /// Audits report the drops beyond this share of the radius, which the next shifts might uncover.
  private static final double WATCHED_RADII = 0.93;

  /// A pull ends at this share of the radius, so that the sweeps come to an end.
  private static final double AIM_RADII = 0.9985;

  /// Rounds in which known drops stay uncovered, before some of them get sites.
  private static final int ROUNDS_TO_GIVE_UP = 2;

  private final Space space;
  private final Points fixed;
  private final double radius;
  private final double maxShift;

  /// @param maxShift how far a site may end from where it was
  public SiteNudging(Points fixed, double radius, double maxShift) {
    this.space = fixed.space();
    this.fixed = fixed;
    this.radius = radius;
    this.maxShift = space.toChord(maxShift);
  }

  /// The sites in their order, and then any new ones. They may still leave some drops uncovered.
  ///
  /// @param auditor adds the fixed depots itself
  public Points nudge(Points given, Auditor auditor, Scheduler time) {
    Points sites = given;
    Points homes = given;
    Points known = Points.of(space);
    for (int round = 0, stalls = 0; round < MAX_ROUNDS && !time.isOver(); round++) {
      Auditor.AuditFindings found = auditor.audit(sites, WATCHED_RADII * radius);
      if (found.radius() <= radius) {
        break;
      }
      known = known.concat(found.violators());
      sites = pulled(sites, homes, known, time);
      Points holes = FarthestFirst.traverse(known, fixed.concat(sites), known.size(), radius);
      stalls = holes.isEmpty() ? 0 : stalls + 1;
      if (stalls >= ROUNDS_TO_GIVE_UP) {
        Points widest = holes.select(IntStream.rangeClosed(0, holes.size() / 4).toArray());
        sites = sites.concat(widest);
        homes = homes.concat(widest);
      }
    }
    return sites;
  }

  private Points pulled(Points sites, Points homes, Points known, Scheduler time) {
    Vectors drops = Vectors.of(known);
    Vectors depots = Vectors.of(sites.concat(fixed));
    Vectors before = Vectors.of(sites);
    Vectors anchors = Vectors.of(homes);
    double chord = space.toChord(radius);
    int components = drops.components();
    boolean pulls = true;
    for (int sweep = 0; sweep < SWEEPS_PER_ROUND && pulls && !time.isOver(); sweep++) {
      var tree = new KdTree(depots);
      pulls = false;
      for (int drop = 0; drop < drops.size(); drop++) {
        int site = tree.nearest(drops.values(), drops.offset(drop));
        double gap = Math.sqrt(depots.squaredChord(site, drops.values(), drops.offset(drop)));
        if (gap > (1 + AIM_RADII) / 2 * chord && site < sites.size()) {
          pulls = true;
          moveWithin(depots, site, drops, drop, AIM_RADII * chord);
          moveWithin(depots, site, anchors, site, maxShift);
        }
      }
      time.countWork((long) OPERATIONS_PER_DROP * drops.size());
    }
    var shifted = new Points.Builder(space);
    for (int site = 0; site < sites.size(); site++) {
      double[] vector =
          Arrays.copyOfRange(depots.values(), components * site, components * (site + 1));
      shifted.addAll(
          before.squaredChord(site, vector, 0) == 0
              ? sites.select(site)
              : new Vectors(components, vector).locate(space));
    }
    return shifted.build();
  }

  /// Moves a vector straight towards another, until it is within a chord of it.
  private static void moveWithin(Vectors moving, int one, Vectors still, int other, double chord) {
    double gap = Math.sqrt(moving.squaredChord(one, still.values(), still.offset(other)));
    for (int component = 0; gap > chord && component < moving.components(); component++) {
      int at = moving.offset(one) + component;
      moving.values()[at] +=
          (1 - chord / gap)
              * (still.values()[still.offset(other) + component] - moving.values()[at]);
    }
  }
}
