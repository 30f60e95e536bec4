package depot.solver;

import depot.geometry.KdTree;
import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;

/// All that short moves of the sites could leave uncovered, on a surface: the known drops near the
/// edge of their balls, and the gaps between three balls in which drops lie thick.
record Rim(List<Drop> drops, List<Gap> gaps) {
  /// Drops lie thick in a gap if a known one is within this share of the rim's width of its corner.
  private static final double THICK = 0.75;

  /// @param sites those that could come to cover it, nearest first
  record Drop(double[] at, int[] sites) {
    boolean isBeyond(double[][] depots, double radius) {
      for (int site : sites) {
        if (Arrows.squaredChord(at, depots[site]) <= radius * radius) {
          return false;
        }
      }
      return true;
    }
  }

  /// Stands for all the drops round a [Corner], known or not, and follows it as the sites move.
  ///
  /// @param allowance by how much the corner may lie beyond the radius: as much as the deepest
  ///   known drop falls short of it
  record Gap(int[] sites, double allowance) {
    Corner corner(double[][] depots) {
      return Corner.of(depots[sites[0]], depots[sites[1]], depots[sites[2]]);
    }
  }

  /// @param width how far a site may move
  static Rim of(
      WorkingSet known, double[][] depots, double radius, double width, ParallelLoop loop) {
    var tree = new KdTree(Arrows.pack(depots));
    List<Drop> drops =
        loop
            .map(known.bucketCount(), at -> dropsOf(known.bucket(at), depots, tree, radius, width))
            .stream()
            .flatMap(List::stream)
            .toList();
    return new Rim(drops, gapsAmong(drops, depots, width));
  }

  /// The part of this rim that lies beyond a radius.
  Rim beyond(double[][] depots, double radius) {
    return new Rim(
        drops.stream().filter(drop -> drop.isBeyond(depots, radius)).toList(),
        gaps.stream()
            .filter(gap -> gap.corner(depots).radius() - gap.allowance() > radius)
            .toList());
  }

  private static List<Drop> dropsOf(
      Bucket bucket, double[][] depots, KdTree tree, double radius, double width) {
    double safe = radius - width;
    double[] nearest = depots[tree.nearest(bucket.centre(), 0)];
    if (bucket.farthestFrom(nearest) < safe) {
      return List.of();
    }
    var drops = new ArrayList<Drop>();
    for (int drop = 0; drop < bucket.size(); drop++) {
      if (bucket.squaredChord(drop, nearest) >= safe * safe) {
        nearest = depots[tree.nearest(bucket.vectors().values(), bucket.vectors().offset(drop))];
      }
      if (bucket.squaredChord(drop, nearest) >= safe * safe) {
        double[] at = Arrows.at(bucket.vectors(), drop);
        var sites = new Ints();
        double chord = Math.sqrt(bucket.squaredChord(drop, nearest)) * Bucket.SLACK;
        tree.within(at, 0, chord + 2 * width, sites::add);
        sites.sortBy(site -> Arrows.squaredChord(at, depots[site]));
        drops.add(new Drop(at, sites.toArray()));
      }
    }
    return drops;
  }

  private static List<Gap> gapsAmong(List<Drop> drops, double[][] depots, double width) {
    var gaps = new LinkedHashMap<List<Integer>, Gap>();
    double thick = THICK * width;
    for (Drop drop : drops) {
      if (drop.sites().length >= 3) {
        int[] sites = Arrays.copyOf(drop.sites(), 3);
        Arrays.sort(sites);
        Corner corner = new Gap(sites, 0).corner(depots);
        if (Arrows.squaredChord(corner.at(), drop.at()) < thick * thick) {
          double depth = Math.sqrt(Arrows.squaredChord(drop.at(), depots[drop.sites()[0]]));
          gaps.merge(
              List.of(sites[0], sites[1], sites[2]),
              new Gap(sites, Math.max(0, corner.radius() - depth)),
              (one, other) -> one.allowance() < other.allowance() ? one : other);
        }
      }
    }
    return List.copyOf(gaps.values());
  }
}
