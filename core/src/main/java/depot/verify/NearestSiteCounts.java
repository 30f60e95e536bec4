package depot.verify;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// The drops seen so far, grouped by their nearest site or, in a tie, by their set of nearest
/// sites. For one thread.
final class NearestSiteCounts {
  /// Drops that have the same nearest sites, and the distances of the farthest and the nearest.
  ///
  /// @param weight in thousandths
  record Group(long drops, long weight, double radius, double nearest) {
    Group plus(Group other) {
      return new Group(
          drops + other.drops,
          weight + other.weight,
          Math.max(radius, other.radius),
          Math.min(nearest, other.nearest));
    }
  }

  private final long[] drops;
  private final long[] weights;
  private final double[] radii;
  private final double[] nearest;
  private final Map<List<Integer>, Group> ties = new HashMap<>();

  NearestSiteCounts(int sites) {
    drops = new long[sites];
    weights = new long[sites];
    radii = new double[sites];
    nearest = new double[sites];
    Arrays.fill(nearest, Double.POSITIVE_INFINITY);
  }

  void add(int[] nearestSites, double distance, long count, long weight) {
    if (nearestSites.length == 1) {
      int site = nearestSites[0];
      drops[site] += count;
      weights[site] += weight;
      radii[site] = Math.max(radii[site], distance);
      nearest[site] = Math.min(nearest[site], distance);
    } else {
      List<Integer> sites = Arrays.stream(nearestSites).sorted().boxed().toList();
      ties.merge(sites, new Group(count, weight, distance, distance), Group::plus);
    }
  }

  /// Adds drops that are neither a site's nearest nor its farthest.
  void addBetween(int site, long count, long weight) {
    drops[site] += count;
    weights[site] += weight;
  }

  /// The distance of the nearest drop that has this site alone.
  double nearest(int site) {
    return nearest[site];
  }

  /// That of the farthest.
  double radius(int site) {
    return radii[site];
  }

  Map<List<Integer>, Group> groups() {
    var groups = new HashMap<List<Integer>, Group>();
    addTo(groups);
    return groups;
  }

  void writeShare(DataOutput out) throws IOException {
    write(groups(), out);
  }

  static void write(Map<List<Integer>, Group> groups, DataOutput out) throws IOException {
    out.writeInt(groups.size());
    for (Map.Entry<List<Integer>, Group> group : groups.entrySet()) {
      out.writeInt(group.getKey().size());
      for (int site : group.getKey()) {
        out.writeInt(site);
      }
      out.writeLong(group.getValue().drops);
      out.writeLong(group.getValue().weight);
      out.writeDouble(group.getValue().radius);
      out.writeDouble(group.getValue().nearest);
    }
  }

  void readShare(DataInput in) throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      var sites = new ArrayList<Integer>();
      for (int count = in.readInt(); count > 0; count--) {
        sites.add(in.readInt());
      }
      var group = new Group(in.readLong(), in.readLong(), in.readDouble(), in.readDouble());
      ties.merge(List.copyOf(sites), group, Group::plus);
    }
  }

  void addTo(Map<List<Integer>, Group> groups) {
    for (int site = 0; site < drops.length; site++) {
      if (drops[site] > 0) {
        groups.merge(
            List.of(site),
            new Group(drops[site], weights[site], radii[site], nearest[site]),
            Group::plus);
      }
    }
    ties.forEach((sites, group) -> groups.merge(sites, group, Group::plus));
  }
}
