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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/// Looks a new load's [LoadSample] up among the drops of its partition.
public record LoadSampleCheck(Supplier<DropSource> sources) {
  /// Of a coordinate: twice the rounding of a float.
  private static final double FLOAT_TOLERANCE = 0x1p-23;

  private static final double PARSER_TOLERANCE = 1e-12;

  /// One place in so many may be absent, since rows may have been set aside or erased.
  private static final int PLACES_PER_ABSENCE = 4;

  /// Why the load must not be opened beside an earlier one that it [may be][LoadSample#mayBeOf].
  /// The answer would confirm a guessed drop, so it is only for callers who may see drops.
  Optional<String> objection(LoadSample sample, Load earlier) {
    return Optional.of(
            "load '%s' of partition %s has as many rows as these, and the partition has their places to other digits, so they may count twice. If they are new deliveries, give a new id with --load"
                .formatted(earlier.id(), earlier.partition()))
        .filter(_ -> isHeldToOtherDigits(sample.places(), earlier.partition()));
  }

  /// Places that are all held exactly are those of returning customers: the same rows would have
  /// had the same hash.
  private boolean isHeldToOtherDigits(Points places, int partition) {
    DropSource drops = sources.get();
    Deadline deadline = Timeouts.after(Timing.CLIENT_COMMIT);
    Coverage pinned = drops.pin(new TreeSet<>(List.of(partition)), deadline);
    BitSet exact = answer(drops.ask(pinned, new DropLookupQuery(places), deadline), partition);
    BiPredicate<Integer, Double> isHeldWithin =
        (place, tolerance) -> {
          var near =
              new FilteredQuery<>(
                  new AreaFilter(around(places, place, tolerance)), new CountQuery(places.space()));
          return answer(drops.ask(pinned, near, deadline), partition).drops() > 0;
        };
    var moved = new ArrayList<Integer>();
    int absent = 0;
    for (int place = exact.nextClearBit(0);
        place < places.size();
        place = exact.nextClearBit(place + 1)) {
      if (isHeldWithin.test(place, FLOAT_TOLERANCE)) {
        moved.add(place);
      } else if (++absent > places.size() / PLACES_PER_ABSENCE) {
        return false;
      }
    }
    // Rounding moves most places, and a parser a few, by far less than any neighbour is away.
    return 2 * moved.size() > places.size()
        || moved.stream().anyMatch(place -> isHeldWithin.test(place, PARSER_TOLERANCE));
  }

  private static Area around(Points places, int place, double tolerance) {
    int xAxis = places.space() == Space.GEO ? 1 : 0;
    double x = places.coordinate(place, xAxis);
    double y = places.coordinate(place, 1 - xAxis);
    double margin = tolerance * Math.max(Math.max(Math.abs(x), Math.abs(y)), tolerance);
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
