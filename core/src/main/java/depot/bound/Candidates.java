package depot.bound;

import static depot.bound.Neighbours.square;

import depot.bound.Tiling.Tile;
import depot.geometry.Points;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// A net of drops from which rows are drawn by *pricing*: a drop that the priced balls cover less
/// than once would raise the total weight if it had some.
record Candidates(Points drops, Tiling tiling) {
  private static final int TILE_SIZE = (int) T.p("ct", 48);
  private static final int TRIED_IN_A_TILE = (int) T.p("ctry", 24);

  /// Balls fade out over this part of their radius. One that just misses a drop would shift to take
  /// it as soon as it had weight.
  private static final double SOFT_EDGE = T.p("soft", 0.04);

  static Candidates of(Points drops, double chord) {
    return new Candidates(drops, new Tiling(drops.embed(), chord * T.p("cw", .5), TILE_SIZE));
  }

  /// The least covered drop in each of about `count` random tiles, if its cover is below `limit`.
  Points leastCovered(int count, double limit, Weighted balls, double chord, Workers workers) {
    List<Tile> tiles = tiling.tiles();
    double chance = (double) count / tiles.size();
    int[] picks =
        IntStream.range(0, tiles.size())
            .filter(_ -> workers.random().nextDouble() < chance)
            .toArray();
    workers.forEach(
        picks.length,
        () -> new Pricer(balls, chord, workers.random().split()),
        (pricer, pick) -> picks[pick] = pricer.leastCovered(tiles.get(picks[pick]), limit));
    return drops.select(IntStream.of(picks).filter(drop -> drop >= 0).toArray());
  }

  private final class Pricer {
    private final Weighted balls;
    private final double chord;
    private final SplittableRandom random;
    private final Neighbours near = new Neighbours();

    Pricer(Weighted balls, double chord, SplittableRandom random) {
      this.balls = balls;
      this.chord = chord;
      this.random = random;
    }

    /// The index of a drop, or -1.
    int leastCovered(Tile tile, double limit) {
      balls.tiling().gather(tile.box(), chord * (1 + SOFT_EDGE), near);
      near.weigh(balls.weights());
      near.dropWeightless();
      int size = tile.to() - tile.from();
      int first = random.nextInt(size);
      int found = -1;
      double least = limit;
      for (int tried = 0; tried < Math.min(size, TRIED_IN_A_TILE); tried++) {
        int slot = tile.from() + (first + tried * size / Math.min(size, TRIED_IN_A_TILE)) % size;
        double cover = cover(near.squaredChords(tiling.vectors().values(), slot));
        if (cover < least) {
          least = cover;
          found = tiling.sources()[slot];
        }
      }
      return found;
    }

    private double cover(double[] squares) {
      double squaredChord = square(chord);
      double scale = 1 / (4 * SOFT_EDGE * squaredChord);
      double twice = 0;
      for (int i = 0; i < near.size; i++) {
        double depth = (squaredChord - squares[i]) * scale;
        twice += near.weights[i] * (1 + Math.abs(depth + 0.5) - Math.abs(depth - 0.5));
      }
      return twice / 2;
    }
  }
}
