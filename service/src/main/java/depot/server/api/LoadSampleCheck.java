package depot.server.api;

import depot.cluster.rpc.Timeouts;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadSample;
import depot.plan.Coverage;
import depot.query.AreaFilter;
import depot.query.CountQuery;
import depot.query.CoveredResult;
import depot.query.DropLookupQuery;
import depot.query.DropSource;
import depot.query.FilteredQuery;
import depot.runtime.Timing;
import depot.search.Deadline;
import depot.server.http.ProblemException;
import depot.spatial.Area;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;

/// Looks a new load's [LoadSample] up among the drops of its partition.
public record LoadSampleCheck(Supplier<DropSource> sources) {
  /// Of a coordinate: twice the rounding of a float.
  private static final double RELATIVE_TOLERANCE = 0x1p-23;

  /// One place in so many may be absent, since rows may have been set aside or erased.
  private static final int PLACES_PER_ABSENCE = 4;

  /// Why the load must not be opened beside an earlier one that it [may be][LoadSample#mayBeOf].
  ///
  /// @param maySeeDrops if not, the answer must not depend on them: it would confirm a guess
  Optional<String> objection(LoadSample sample, Load earlier, boolean maySeeDrops) {
    if (!(maySeeDrops
        ? isHeldToOtherDigits(sample.places(), earlier.partition())
        : sample.hasUncertainDigits())) {
      return Optional.empty();
    }
    return Optional.of(
        "load '%s' of partition %s has as many rows as these, and no fingerprints, as if depot 0.2 saved it. %s, so they may count twice. If they are new deliveries, give a new id with --load"
            .formatted(
                earlier.id(),
                earlier.partition(),
                maySeeDrops
                    ? "The partition has their places to other digits"
                    : "Parsers differ on coordinates of over 15 digits, and this token may not compare them with the drops"));
  }

  /// Places that are all held exactly are those of returning customers: the same rows would have
  /// had the same hash.
  private boolean isHeldToOtherDigits(Points places, int partition) {
    DropSource drops = sources.get();
    Deadline deadline = Timeouts.after(Timing.CLIENT_COMMIT);
    Coverage pinned = drops.pin(new TreeSet<>(List.of(partition)), deadline);
    BitSet exact = answer(drops.ask(pinned, new DropLookupQuery(places), deadline), partition);
    int absent = 0;
    for (int place = exact.nextClearBit(0);
        place < places.size();
        place = exact.nextClearBit(place + 1)) {
      var near =
          new FilteredQuery<>(
              new AreaFilter(around(places, place)), new CountQuery(places.space()));
      if (answer(drops.ask(pinned, near, deadline), partition).drops() == 0
          && ++absent > places.size() / PLACES_PER_ABSENCE) {
        return false;
      }
    }
    return exact.cardinality() + absent < places.size();
  }

  private static Area around(Points places, int place) {
    int xAxis = places.space() == Space.GEO ? 1 : 0;
    double x = places.coordinate(place, xAxis);
    double y = places.coordinate(place, 1 - xAxis);
    double margin =
        RELATIVE_TOLERANCE * Math.max(Math.max(Math.abs(x), Math.abs(y)), RELATIVE_TOLERANCE);
    return new Area(
        places.space(),
        List.of(Polygon.rectangle(x - margin, y - margin, x + margin, y + margin)),
        List.of());
  }

  private static <R> R answer(CoveredResult<R> reply, int partition) {
    if (reply.coverage().entryOf(partition).isEmpty()) {
      throw new ProblemException(
          503, "partition %s is unavailable. It is safe to ask again".formatted(partition));
    }
    return reply.result();
  }
}
