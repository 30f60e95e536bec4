package depot.solver.partial;

import depot.geometry.Points;
import depot.search.IntList;
import depot.search.cells.Allowance;
import depot.search.cells.AllowedPlaces;
import depot.search.cells.CellBalls;
import depot.search.schedule.ParallelLoop;
import depot.spatial.Slack;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// Quick covers of counted cells. It puts a site at every cell that is still uncovered, the
/// heaviest first, and keeps those sites that covered most.
final class GreedyCover {
  private static final int MAX_TRIALS = 40;
  private static final double PRECISION = 1.1;

  private record Choice(int cell, long gain) {}

  private final CellBalls cells;
  private final AllowedPlaces places;
  private final double[] toGiven;
  private final IntList lightestFirst = new IntList();

  /// @param given the sites that stand already
  GreedyCover(CellBalls cells, AllowedPlaces places, Points given, ParallelLoop loop) {
    this.cells = cells;
    this.places = places;
    this.toGiven = cells.chordsTo(given, loop);
    IntStream.range(0, cells.size()).forEach(lightestFirst::add);
    lightestFirst.sortBy(cell -> (double) cells.weight(cell));
  }

  /// At most `count` more sites, for about the least radius at which they cover enough.
  Points forCount(int count, Allowance allowance) {
    List<Choice> best = choose(0, count, false);
    if (count == 0 || suffices(best, 0, allowance)) {
      return sitesOf(best);
    }
    double[] first = places.nearest(cells.centre(lightestFirst.get(cells.size() - 1)));
    double high =
        PRECISION
            * allowance.quantile(cells, cell -> Math.min(toGiven[cell], cells.chord(cell, first)));
    double low = 0;
    best = choose(high, count, false);
    for (int trial = 0; trial < MAX_TRIALS && high > PRECISION * low; trial++) {
      double chord = low == 0 ? high / 8 : Math.sqrt(low) * Math.sqrt(high);
      List<Choice> chosen = choose(chord, count, false);
      if (suffices(chosen, chord, allowance)) {
        best = chosen;
        high = chord;
      } else {
        low = chord;
      }
    }
    return sitesOf(best);
  }

  /// Few more sites that surely bring a further weight within a chord, or as much of it as they
  /// can.
  Points forWeight(long weight, double chord) {
    List<Choice> all = choose(chord, Integer.MAX_VALUE, true);
    int count = 0;
    for (long gained = 0; gained < weight && count < all.size(); count++) {
      gained += all.get(count).gain;
    }
    return sitesOf(all.subList(0, count));
  }

  private boolean suffices(List<Choice> chosen, double chord, Allowance allowance) {
    long covered = chosen.stream().mapToLong(Choice::gain).sum();
    for (int cell = 0; cell < cells.size(); cell++) {
      covered += toGiven[cell] <= chord ? cells.weight(cell) : 0;
    }
    return covered >= allowance.needed();
  }

  /// @param wholly whether a new site must reach all of a cell, and not only its middle
  private List<Choice> choose(double chord, int count, boolean wholly) {
    var covered = new boolean[cells.size()];
    var near = new IntList();
    var chosen = new ArrayList<Choice>();
    for (int rank = cells.size() - 1; rank >= 0; rank--) {
      int cell = lightestFirst.get(rank);
      if (covered[cell] || toGiven[cell] <= chord) {
        continue;
      }
      double[] site = places.nearest(cells.centre(cell));
      if (cells.chord(cell, site) + (wholly ? cells.reach(cell) : 0) > chord) {
        continue;
      }
      cells.near(site, chord * Slack.FEW_OPERATIONS, 0, near);
      long gain = 0;
      for (int i = 0; i < near.size(); i++) {
        int other = near.get(i);
        if (!covered[other]
            && toGiven[other] > chord
            && (!wholly || cells.chord(other, site) + cells.reach(other) <= chord)) {
          covered[other] = true;
          gain += cells.weight(other);
        }
      }
      chosen.add(new Choice(cell, gain));
    }
    return chosen.stream()
        .sorted(Comparator.comparingLong(Choice::gain).reversed())
        .limit(count)
        .toList();
  }

  private Points sitesOf(List<Choice> chosen) {
    var sites = new Points.Builder(cells.boxes().space());
    chosen.forEach(choice -> places.addNearest(cells, choice.cell, sites));
    return sites.build();
  }
}
