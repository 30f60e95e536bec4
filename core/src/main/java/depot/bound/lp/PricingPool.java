package depot.bound.lp;

import static depot.spatial.Vec.square;

import depot.bound.tiling.Neighbours;
import depot.bound.tiling.Tiling;
import depot.bound.tiling.Tiling.Tile;
import depot.geometry.Points;
import depot.search.schedule.ParallelLoop;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// A net of drops from which rows are drawn by *pricing*: a drop that the priced balls cover less
/// than once would raise the total weight if it had some.
public record PricingPool(Points drops, Tiling tiling) {
  private static final int TILE_SIZE = 48;
  private static final int MAX_PRICED_PER_TILE = 24;

  /// A ball's price fades out over this share of its radius. A ball that just misses a drop would
  /// shift to hold it as soon as the drop had weight.
  private static final double SOFT_EDGE_RADII = 0.04;

  /// Prices are noisy, so a drop that seems covered slightly more than once may still become a row.
  private static final double MAX_COVER = 1.05;

  public static PricingPool of(Points drops, double chord) {
    // In a volume, tiles as narrow as on a surface would hold a single drop each.
    double width = chord * (drops.space().axes() == 2 ? 0.5 : drops.space().axes());
    return new PricingPool(drops, new Tiling(Vectors.of(drops), width, TILE_SIZE));
  }

  /// The least covered drop in each of about `count` random tiles, unless it is well covered or a
  /// row.
  public Points leastCovered(int count, PackingLp lp, double radius, ParallelLoop loop) {
    List<Tile> tiles = tiling.tiles();
    double chord = drops.space().toChord(radius);
    double[] samplingWeights =
        tiles.stream().mapToDouble(tile -> samplingWeight(tile, chord)).toArray();
    double chance = count / Arrays.stream(samplingWeights).sum();
    int[] picks =
        IntStream.range(0, tiles.size())
            .filter(tile -> loop.random().nextDouble() < chance * samplingWeights[tile])
            .toArray();
    loop.countWork(5_000L * picks.length);
    loop.forEach(
        picks.length,
        () -> new Pricer(lp, radius, loop.random().split()),
        (pricer, pick) -> picks[pick] = pricer.leastCovered(tiles.get(picks[pick])));
    return drops.select(IntStream.of(picks).filter(drop -> drop >= 0).toArray());
  }

  /// Where drops are dense, tiles are small and many but share one ball's weight, so each is drawn
  /// less often.
  private static double samplingWeight(Tile tile, double chord) {
    double width = tile.box().side(tile.box().longestAxis()) / chord;
    return tile.to() - tile.from() < TILE_SIZE / 4 ? 1 : Math.min(1, 3 * width);
  }

  private final class Pricer {
    private final PackingLp lp;
    private final double radius;
    private final Neighbours rowsInTile = new Neighbours();
    private final double chord;
    private final SplittableRandom random;
    private final Neighbours near = new Neighbours();

    Pricer(PackingLp lp, double radius, SplittableRandom random) {
      this.lp = lp;
      this.radius = radius;
      this.chord = drops.space().toChord(radius);
      this.random = random;
    }

    /// The index of a drop, or -1.
    int leastCovered(Tile tile) {
      lp.balls().tiling().gather(tile.box(), chord * (1 + SOFT_EDGE_RADII), near);
      near.readWeights(lp.balls().weights());
      near.removeWeightless();
      lp.rows().tiling().gather(tile.box(), SOFT_EDGE_RADII * chord, rowsInTile);
      int size = tile.to() - tile.from();
      int first = random.nextInt(size);
      int found = -1;
      double least = MAX_COVER;
      for (int tried = 0; tried < Math.min(size, MAX_PRICED_PER_TILE); tried++) {
        int slot =
            tile.from() + (first + tried * size / Math.min(size, MAX_PRICED_PER_TILE)) % size;
        double cover = cover(near.squaredChords(tiling.vectors().values(), slot));
        if (cover < least && !isRow(slot) && lp.admits(tiling, slot, radius)) {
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
      double scale = 1 / (4 * SOFT_EDGE_RADII * squaredChord);
      double twice = 0;
      for (int i = 0; i < near.size; i++) {
        double depth = (squaredChord - squares[i]) * scale;
        twice += near.weights[i] * (1 + Math.abs(depth + 0.5) - Math.abs(depth - 0.5));
      }
      return twice / 2;
    }
  }
}
