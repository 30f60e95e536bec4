package depot.index;

import depot.geometry.Days;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.NestedGrid;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Walks the places of several segments, each of one month, in Z-order, and adds up the drops of
/// each place day by day. It starts before the first place.
final class DayMerge {
  /// The current place, and its drops. They may all have been taken away.
  final double[] place;

  final DayTotals totals;

  private final IdentityHashMap<PlaceCursor, Source> sources = new IdentityHashMap<>();
  private final LoserTree merged;

  /// @param after the last place that is passed over
  DayMerge(Space space, List<Segment> added, List<Segment> taken, Optional<double[]> after) {
    List<Segment> all = Stream.concat(added.stream(), taken.stream()).toList();
    place = new double[space.axes()];
    totals =
        new DayTotals(
            all.stream().mapToInt(Segment::month).min().orElse(Days.NONE),
            all.stream().mapToInt(Segment::month).max().orElse(Days.NONE));
    var started = new ArrayList<PlaceCursor>();
    for (int part = 0; part < all.size(); part++) {
      PlaceCursor places = all.get(part).places();
      if (after.isPresent() ? places.firstAfter(after.get()) : places.next()) {
        started.add(places);
        sources.put(places, new Source(all.get(part), part < added.size() ? 1 : -1, places));
      }
    }
    merged = new LoserTree(started, space.axes());
  }

  /// Moves on, and says whether there is a place to read.
  boolean next() {
    if (merged.isExhausted()) {
      return false;
    }
    totals.clear();
    Points.copy(merged.least().coordinates(), merged.least().offset(), place, 0, place.length);
    do {
      Objects.requireNonNull(sources.get(merged.least())).addTo(totals, place);
      merged.advance();
    } while (merged.splitBefore() == NestedGrid.NEVER);
    return true;
  }

  private static final class Source {
    private final PlaceCursor places;
    private final int sign;
    private final DayColumn.Reader days;

    /// The column also has the places that a region hides. This counts them, if there are any.
    private final @Nullable RankCursor unclipped;

    private long dropsBefore;

    Source(Segment month, int sign, PlaceCursor places) {
      this.places = places;
      this.sign = sign;
      this.days = new DayColumn.Reader(month.onlyMonth(), month.hasWeights());
      var ranks = new RankCursor(month.unclipped().reader());
      this.unclipped = month.drops() == month.onlyMonth().drops ? null : ranks;
      this.dropsBefore = ranks.rankOf(places.coordinates(), places.offset());
    }

    void addTo(DayTotals totals, double[] place) {
      if (unclipped != null) {
        dropsBefore = unclipped.rankOf(place, 0);
      }
      days.addTo(totals, dropsBefore, places.count(), places.weight(), sign);
      dropsBefore += places.count();
    }
  }
}
