package depot.solver.cover;

import depot.search.IntList;
import depot.solver.index.DropBucket;
import depot.spatial.Vec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The weighted drops in a ball of a [CoverState], sorted into the uncovered and, site by site,
/// those that one site alone covers. For one thread, which looks at one ball after another.
final class LocalCoverage {
  private final CoverState cover;
  private final IntList near = new IntList();
  private final IntList owners = new IntList();
  private final WeightedOffsets uncovered = new WeightedOffsets();
  private final List<WeightedOffsets> owned = new ArrayList<>();

  /// For each site, its index in [#owned], or -1.
  private final int[] slots;

  private long bucketsRead;

  LocalCoverage(CoverState cover) {
    this.cover = cover;
    slots = new int[cover.siteCount()];
    Arrays.fill(slots, -1);
  }

  void gather(double[] centre, double chord) {
    for (int i = 0; i < owners.size(); i++) {
      slots[owners.get(i)] = -1;
    }
    owners.clear();
    uncovered.clear();
    cover.drops().bucketsNear(centre, chord, near);
    bucketsRead += near.size();
    for (int i = 0; i < near.size(); i++) {
      DropBucket bucket = cover.drops().bucket(near.get(i));
      BucketCounters counters = cover.counters(near.get(i));
      for (int drop : counters.weighted()) {
        long word = counters.get(drop);
        if (CoverWord.count(word) <= 1 && bucket.squaredChord(drop, centre) <= chord * chord) {
          WeightedOffsets weighted =
              CoverWord.count(word) == 0 ? uncovered : coveredOnlyBy(CoverWord.owner(word));
          weighted.add(
              bucket.vectors().values(), drop * centre.length, centre, CoverWord.weight(word));
        }
      }
    }
    owners.sortBy(site -> Vec.squaredChord(cover.site(site), centre));
  }

  /// In all the balls so far.
  long bucketsRead() {
    return bucketsRead;
  }

  /// The sites that alone cover some weighted drop here, nearest first.
  IntList owners() {
    return owners;
  }

  WeightedOffsets uncovered() {
    return uncovered;
  }

  WeightedOffsets coveredOnlyBy(int site) {
    if (slots[site] < 0) {
      slots[site] = owners.size();
      owners.add(site);
      if (owned.size() == slots[site]) {
        owned.add(new WeightedOffsets());
      }
      owned.get(slots[site]).clear();
    }
    return owned.get(slots[site]);
  }
}
