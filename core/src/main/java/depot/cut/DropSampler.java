package depot.cut;

import depot.coreset.DensityGrid;
import depot.coreset.DensityGrid.Square;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.query.DensityQuery;
import depot.spatial.Area;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/// Finds where evenly spaced ranks of a cut's drops lie on the first two axes, by counting drops in
/// ever smaller squares. A net samples places instead, and gives a city no more than a field.
final class DropSampler {
  private static final int FIRST_SQUARES = 256;
  private static final int ZOOM = 16;

  /// Takes the squares from the size of the Earth to less than a metre.
  private static final int MAX_ROUNDS = 7;

  private static final int NEIGHBOURS = 16;

  /// One drop of the sample.
  ///
  /// @param drops how many share its square
  /// @param rank its own among those
  /// @param neighbourhood about the side of a square that holds it and a few other drops
  record Sample(Square square, double side, long drops, long rank, double neighbourhood) {}

  private DropSampler() {}

  /// @param cut of [ScopedDrops], whose area limits only the first and largest squares
  /// @param count no more than 128, so that every round fits its query
  static List<Sample> of(Cut cut, int count) {
    var scoped = (ScopedDrops) cut.drops();
    Space space = scoped.space();
    DensityGrid first = cut.ask(new DensityQuery(space, DensityGrid.FINEST_SIDE, FIRST_SQUARES));
    List<Map.Entry<Square, Long>> squares = inOrder(first);
    long drops = squares.stream().mapToLong(Map.Entry::getValue).sum();
    List<Sample> samples = new ArrayList<>();
    for (int sample = 0; sample < count && drops > 0; sample++) {
      long rank = (long) ((sample + 0.5) / count * drops);
      samples.add(atRank(squares, first.side(), rank, first.side()));
    }
    double side = first.side();
    for (int round = 1; round < MAX_ROUNDS && side >= Space.MIN_MAGNITUDE; round++) {
      List<Polygon> wanted =
          samples.stream().map(sample -> outline(space, sample)).distinct().toList();
      if (wanted.isEmpty()) {
        break;
      }
      var inWanted = scoped.withArea(new Area(space, wanted, List.of()));
      DensityGrid finer =
          new Cut(inWanted, cut.coverage(), cut.clock(), cut.timeoutSeconds())
              .ask(new DensityQuery(space, side / ZOOM, 2 * count * ZOOM * ZOOM));
      samples = narrowed(samples, side, finer);
      side = finer.side();
    }
    return samples;
  }

  private static List<Sample> narrowed(List<Sample> samples, double side, DensityGrid finer) {
    Function<Map.Entry<Square, Long>, Square> parent =
        part -> Square.around(part.getKey().first(), part.getKey().second(), side);
    Map<Square, List<Map.Entry<Square, Long>>> parts =
        inOrder(finer).stream().collect(Collectors.groupingBy(parent));
    var narrowed = new ArrayList<Sample>();
    for (Sample sample : samples) {
      List<Map.Entry<Square, Long>> own = parts.get(sample.square());
      if (own != null) {
        narrowed.add(atRank(own, finer.side(), sample.rank(), sample.neighbourhood()));
      }
    }
    return narrowed;
  }

  /// The drop of this rank in some squares, or the last.
  private static Sample atRank(
      List<Map.Entry<Square, Long>> squares, double side, long rank, double neighbourhood) {
    int square = 0;
    long left = rank;
    while (square + 1 < squares.size() && left >= squares.get(square).getValue()) {
      left -= squares.get(square++).getValue();
    }
    long drops = squares.get(square).getValue();
    return new Sample(
        squares.get(square).getKey(),
        side,
        drops,
        left,
        drops < NEIGHBOURS ? neighbourhood : side * Math.sqrt((double) NEIGHBOURS / drops));
  }

  private static List<Map.Entry<Square, Long>> inOrder(DensityGrid grid) {
    return grid.drops().entrySet().stream()
        .filter(square -> square.getValue() > 0)
        .sorted(
            Map.Entry.comparingByKey(
                Comparator.comparingDouble(Square::first).thenComparingDouble(Square::second)))
        .toList();
  }

  private static Polygon outline(Space space, Sample sample) {
    double x = space == Space.GEO ? sample.square().second() : sample.square().first();
    double y = space == Space.GEO ? sample.square().first() : sample.square().second();
    return Polygon.rectangle(
        allowed(x), allowed(y), allowed(x + sample.side()), allowed(y + sample.side()));
  }

  /// Nodes refuse a polygon that reaches beyond any drop.
  private static double allowed(double coordinate) {
    return Math.clamp(coordinate, -Space.MAX_MAGNITUDE, Space.MAX_MAGNITUDE);
  }
}
