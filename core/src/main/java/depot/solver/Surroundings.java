package depot.solver;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The weighted drops in a ball of a [Cover], sorted into the uncovered and, site by site, those
/// that one site alone covers. For one thread, which looks at one ball after another.
final class Surroundings {
  private final Cover cover;
  private final Ints near = new Ints();
  private final Ints owners = new Ints();
  private final Stakes uncovered = new Stakes();
  private final List<Stakes> owned = new ArrayList<>();

  /// For each site, where its stakes are in [#owned], or -1.
  private final int[] slots;

  Surroundings(Cover cover) {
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
    cover.known().bucketsNear(centre, chord, near);
    for (int i = 0; i < near.size(); i++) {
      Bucket bucket = cover.known().bucket(near.get(i));
      Tallies tallies = cover.tallies(near.get(i));
      for (int drop : tallies.weighted()) {
        long tally = tallies.get(drop);
        if (Tally.count(tally) <= 1 && bucket.squaredChord(drop, centre) <= chord * chord) {
          Stakes stakes = Tally.count(tally) == 0 ? uncovered : stakesOf(Tally.owner(tally));
          stakes.add(bucket.vectors().values(), drop * centre.length, centre, Tally.weight(tally));
        }
      }
    }
    owners.sortBy(site -> Arrows.squaredChord(cover.site(site), centre));
  }

  /// The sites that have stakes here, nearest first.
  Ints owners() {
    return owners;
  }

  Stakes uncovered() {
    return uncovered;
  }

  Stakes stakesOf(int site) {
    if (slots[site] < 0) {
      slots[site] = owners.size();
      owners.add(site);
      if (owned.size() == slots[site]) {
        owned.add(new Stakes());
      }
      owned.get(slots[site]).clear();
    }
    return owned.get(slots[site]);
  }
}
