package depot.search.cells;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Siting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Counts the sites at each candidate, so that none takes more than it may. Each row of the
/// candidates is one of its own. Sites at one place take its rows of the greatest capacity first,
/// and equal rows in turn.
///
/// With no candidates, every place has room. Threads may share it, but two may then both take a
/// candidate's last opening.
public final class Openings {
  /// Room for one new site.
  ///
  /// @param candidate its row, or −1 if there are no candidates
  /// @param capacity in thousandths
  public record Opening(int candidate, Points place, long capacity) {}

  private final SiteCapacities capacities;
  private final Siting.@Nullable Among among;
  private final AtomicIntegerArray left;
  private final AtomicLong allLeft;

  public Openings(Siting siting, SiteCapacities capacities) {
    this.capacities = capacities;
    this.among = siting instanceof Siting.Among listed ? listed : null;
    this.left = new AtomicIntegerArray(capacities.openings());
    this.allLeft = new AtomicLong(Arrays.stream(capacities.openings()).asLongStream().sum());
  }

  /// The rows of the candidates at exactly one place, ascending.
  public static int[] rowsAt(Siting.Among among, Points place) {
    IntStream.Builder near = IntStream.builder();
    among.tree().within(CellBalls.vectorOf(place, 0), 0, 0, near);
    Points candidates = among.candidates();
    return near.build()
        .filter(row ->
            candidates.coordinate(row, 0) == place.coordinate(0, 0)
                && candidates.coordinate(row, 1) == place.coordinate(0, 1))
        .sorted()
        .toArray();
  }

  /// The next opening at exactly one allowed place, if it has one left.
  public Optional<Opening> at(Points place) {
    if (among == null) {
      return Optional.of(new Opening(-1, place, capacities.usual()));
    }
    long[] own = capacities.candidates();
    int best = -1;
    for (int row : rowsAt(among, place)) {
      if (isFree(row)
          && (best < 0
              || own[row] > own[best]
              || (own[row] == own[best] && left.get(row) > left.get(best)))) {
        best = row;
      }
    }
    return best < 0
        ? Optional.empty()
        : Optional.of(new Opening(best, among.candidates().select(best), own[best]));
  }

  /// That, or else the next one at the nearest candidate that has any. Empty if all are taken.
  public Optional<Opening> nearest(Points place) {
    Siting.Among listed = among;
    Optional<Opening> there = at(place);
    if (there.isPresent() || listed == null || allLeft.get() <= 0) {
      return there;
    }
    int row = listed.tree().nearestAmong(CellBalls.vectorOf(place, 0), 0, this::isFree);
    return row < 0 ? Optional.empty() : at(listed.candidates().select(row));
  }

  /// Whether a candidate has an opening left.
  public boolean isFree(int candidate) {
    return candidate < 0 || left.get(candidate) > 0;
  }

  public void take(Opening opening) {
    add(opening, -1);
  }

  public void release(Opening opening) {
    add(opening, 1);
  }

  /// Takes an opening for each of some sites, in their order. Those that find none at their own
  /// places then get the nearest, as long as there are any.
  public List<Opening> takeFor(Points sites) {
    var taken = new ArrayList<Opening>();
    var displaced = new ArrayList<Points>();
    for (int site = 0; site < sites.size(); site++) {
      Points place = sites.select(site);
      at(place).ifPresentOrElse(opening -> take(opening, taken), () -> displaced.add(place));
    }
    displaced.forEach(place -> nearest(place).ifPresent(opening -> take(opening, taken)));
    return taken;
  }

  public static Points placesOf(List<Opening> openings, Space space) {
    var places = new Points.Builder(space);
    openings.forEach(opening -> places.addAll(opening.place));
    return places.build();
  }

  private void take(Opening opening, List<Opening> taken) {
    take(opening);
    taken.add(opening);
  }

  private void add(Opening opening, int change) {
    if (opening.candidate >= 0) {
      left.addAndGet(opening.candidate, change);
      allLeft.addAndGet(change);
    }
  }
}
