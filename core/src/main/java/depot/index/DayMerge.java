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

    /// The column also has the places that an area hides. This passes over them, if there are any.
    private final @Nullable PlaceCursor unclipped;

    private long dropsBefore;

    Source(Segment month, int sign, PlaceCursor places) {
      this.places = places;
      this.sign = sign;
      this.days = new DayColumn.Reader(month.onlyMonth(), month.hasWeights());
      this.unclipped = month.drops() == month.onlyMonth().drops ? null : month.unclipped().places();
      if (unclipped == null) {
        dropsBefore =
            PlaceRank.find(month.reader(), places.coordinates(), places.offset())
                .orElseThrow(() -> new DamagedSegmentException("a place is outside its box"))
                .dropsBefore();
      }
    }

    void addTo(DayTotals totals, double[] place) {
      while (unclipped != null
          && unclipped.next()
          && NestedGrid.compare(unclipped.coordinates(), unclipped.offset(), place, 0, place.length)
              < 0) {
        dropsBefore += unclipped.count();
      }
      days.addTo(totals, dropsBefore, places.count(), places.weight(), sign);
      dropsBefore += places.count();
    }
  }
}
