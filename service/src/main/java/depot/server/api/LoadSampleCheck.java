package depot.server.api;

import depot.cluster.rpc.Timeouts;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.Decimals;
import depot.load.Load;
import depot.load.LoadSample;
import depot.plan.Coverage;
import depot.query.AreaFilter;
import depot.query.CountQuery;
import depot.query.CoveredResult;
import depot.query.DropLookupQuery;
import depot.query.DropSource;
import depot.query.FilteredQuery;
import depot.query.NearestDropsQuery;
import depot.runtime.Timing;
import depot.search.Deadline;
import depot.server.http.ProblemException;
import depot.spatial.Area;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Looks a new load's [LoadSample] up among the drops of its partition.
public record LoadSampleCheck(Supplier<DropSource> sources) {
  /// Of a coordinate: twice the rounding of a float.
  private static final double FLOAT_TOLERANCE = 0x1p-23;

  private static final double PARSER_TOLERANCE = 1e-12;

  /// Of a coordinate above 1: rounding to nine decimals, which is as little as a parser does.
  private static final double LAST_DIGITS_ERROR = Decimals.maxError(9);

  /// One place in so many may be absent, since rows may have been set aside or erased.
  private static final int PLACES_PER_ABSENCE = 4;

  /// Why the load must not be opened beside an earlier one that it [may be][LoadSample#mayBeOf].
  /// The answer would confirm a guessed drop, so it is only for callers who may see drops.
  Optional<String> objection(LoadSample sample, Load earlier) {
    return Optional.of(
            "load '%s' of partition %s has as many rows as these, and the partition has their places to other digits, so they may count twice. If they are new deliveries, give a new id with --load"
                .formatted(earlier.id(), earlier.partition()))
        .filter(_ ->
            withHalves(sample.places())
                .anyMatch(it -> isHeldToOtherDigits(it, earlier.partition())));
  }

  /// The first half of a full sample has the longest places, which may all have been erased.
  private static Stream<Points> withHalves(Points places) {
    int size = places.size();
    return size < LoadSample.MAX_PLACES
        ? Stream.of(places)
        : Stream.of(places, places.select(IntStream.range(size / 2, size).toArray()));
  }

  /// Places that are all held exactly are those of returning customers: the same rows would have
  /// had the same hash.
  boolean isHeldToOtherDigits(Points places, int partition) {
    var held = new HeldPlaces(sources.get(), partition);
    BitSet exact = held.lookUp(places);
    var moved = new ArrayList<Integer>();
    int absent = 0;
    for (int place = exact.nextClearBit(0);
        place < places.size();
        place = exact.nextClearBit(place + 1)) {
      double margin = FLOAT_TOLERANCE * magnitude(places, place);
      if (held.hasNear(places, place, _ -> margin)) {
        moved.add(place);
      } else if (++absent > places.size() / PLACES_PER_ABSENCE) {
        return false;
      }
    }
    // A parser moves a few places, by far less than any neighbour is away.
    if (moved.stream()
        .anyMatch(
            place -> held.hasNear(places, place, _ -> parserError(magnitude(places, place))))) {
      return true;
    }
    // Rounding moves most. So may the noise of new scans at an old place, but no list of roundings
    // is complete, and a refusal loses nothing.
    return 2 * moved.size() > places.size();
  }

  private static double parserError(double magnitude) {
    return Math.max(PARSER_TOLERANCE * magnitude, LAST_DIGITS_ERROR * Math.min(1, magnitude));
  }

  private static double magnitude(Points places, int place) {
    return Arrays.stream(places.at(place)).map(Math::abs).reduce(FLOAT_TOLERANCE, Math::max);
  }

  /// One version of a partition.
  private static final class HeldPlaces {
    private final Deadline deadline = Timeouts.after(Timing.CLIENT_COMMIT);
    private final DropSource drops;
    private final int partition;
    private final Coverage pinned;

    HeldPlaces(DropSource drops, int partition) {
      this.drops = drops;
      this.partition = partition;
      pinned = drops.pin(new TreeSet<>(List.of(partition)), deadline);
    }

    BitSet lookUp(Points places) {
      return resultOf(drops.ask(pinned, new DropLookupQuery(places), deadline));
    }

    /// @param margin about a coordinate of each value
    boolean hasNear(Points places, int place, DoubleUnaryOperator margin) {
      double limit = FLOAT_TOLERANCE * magnitude(places, place);
      double[] at = places.at(place);
      double[] margins = Arrays.stream(at).map(margin).map(it -> Math.min(limit, it)).toArray();
      if (at.length > 2) {
        // An area has only two axes. This ball holds the whole box.
        var nearest = new NearestDropsQuery(places.select(place), 3 * limit);
        return resultOf(drops.ask(pinned, nearest, deadline)).findings().stream()
            .anyMatch(found ->
                IntStream.range(0, at.length)
                    .allMatch(axis -> Math.abs(found.drop()[axis] - at[axis]) <= margins[axis]));
      }
      return countWithin(places, place, margins) > 0;
    }

    private long countWithin(Points places, int place, double... margins) {
      int xAxis = places.space() == Space.GEO ? 1 : 0;
      double x = places.coordinate(place, xAxis);
      double y = places.coordinate(place, 1 - xAxis);
      double dx = margins[xAxis];
      double dy = margins[1 - xAxis];
      var box =
          new Area(
              places.space(),
              List.of(Polygon.rectangle(x - dx, y - dy, x + dx, y + dy)),
              List.of());
      var count = new FilteredQuery<>(new AreaFilter(box), new CountQuery(places.space()));
      return resultOf(drops.ask(pinned, count, deadline)).drops();
    }

    private <R> R resultOf(CoveredResult<R> reply) {
      if (reply.coverage().entryOf(partition).isEmpty()) {
        throw new ProblemException(
            503, "partition %s is unavailable. It is safe to ask again".formatted(partition));
      }
      return reply.result();
    }
  }
}
