package depot.bound;

import static depot.bound.Neighbours.square;

import depot.bound.Tiling.Tile;
import depot.geometry.Points;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// A net of drops from which rows are drawn by *pricing*: a drop that the priced balls cover less
/// than once would raise the total weight if it had some.
record Pool(Points drops, Tiling tiling) {
  private static final int TILE_SIZE = 48;
  private static final int TRIED_IN_A_TILE = 24;

  /// Balls fade out over this part of their radius. One that just misses a drop would shift to take
  /// it as soon as it had weight.
  private static final double SOFT_EDGE = 0.04;

  /// Prices are noisy, so a drop that seems covered slightly more than once still gets its chance.
  private static final double WORTHLESS = 1.05;

  static Pool of(Points drops, double chord) {
    // In a volume, tiles as narrow as on a surface would hold a single drop each.
    double width = chord * (drops.space().axes() == 2 ? 0.5 : drops.space().axes());
    return new Pool(drops, new Tiling(drops.embed(), width, TILE_SIZE));
  }

  /// The least covered drop in each of about `count` random tiles, unless it is well covered or a
  /// row.
  Points leastCovered(int count, Programme programme, double radius, ParallelLoop loop) {
    List<Tile> tiles = tiling.tiles();
    double chord = drops.space().toChord(radius);
    double[] appeals = tiles.stream().mapToDouble(tile -> appeal(tile, chord)).toArray();
    double chance = count / Arrays.stream(appeals).sum();
    int[] picks =
        IntStream.range(0, tiles.size())
            .filter(tile -> loop.random().nextDouble() < chance * appeals[tile])
            .toArray();
    loop.countWork(5_000L * picks.length);
    loop.forEach(
        picks.length,
        () -> new Pricer(programme, radius, loop.random().split()),
        (pricer, pick) -> picks[pick] = pricer.leastCovered(tiles.get(picks[pick])));
    return drops.select(IntStream.of(picks).filter(drop -> drop >= 0).toArray());
  }

  /// Where drops are dense, tiles are small and many, but one ball's worth of weight is all there
  /// is.
  private static double appeal(Tile tile, double chord) {
    double width = tile.box().side(tile.box().longestAxis()) / chord;
    return tile.to() - tile.from() < TILE_SIZE / 4 ? 1 : Math.min(1, 3 * width);
  }

  private final class Pricer {
    private final Programme programme;
    private final double radius;
    private final Neighbours rowsInTile = new Neighbours();
    private final double chord;
    private final SplittableRandom random;
    private final Neighbours near = new Neighbours();

    Pricer(Programme programme, double radius, SplittableRandom random) {
      this.programme = programme;
      this.radius = radius;
      this.chord = drops.space().toChord(radius);
      this.random = random;
    }

    /// The index of a drop, or -1.
    int leastCovered(Tile tile) {
      programme.balls().tiling().gather(tile.box(), chord * (1 + SOFT_EDGE), near);
      near.weigh(programme.balls().weights());
      near.dropWeightless();
      programme.rows().tiling().gather(tile.box(), SOFT_EDGE * chord, rowsInTile);
      int size = tile.to() - tile.from();
      int first = random.nextInt(size);
      int found = -1;
      double least = WORTHLESS;
      for (int tried = 0; tried < Math.min(size, TRIED_IN_A_TILE); tried++) {
        int slot = tile.from() + (first + tried * size / Math.min(size, TRIED_IN_A_TILE)) % size;
        double cover = cover(near.squaredChords(tiling.vectors().values(), slot));
        if (cover < least && !isRow(slot) && programme.admits(tiling, slot, radius)) {
          least = cover;
          found = tiling.sources()[slot];
        }
      }
      return found;
    }

    private boolean isRow(int slot) {
      double[] squares = rowsInTile.squaredChords(tiling.vectors().values(), slot);
      for (int i = 0; i < rowsInTile.size; i++) {
        if (squares[i] == 0) {
          return true;
        }
      }
      return false;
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
