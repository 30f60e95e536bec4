package depot.bound;

import static depot.bound.Neighbours.below;

import depot.bound.Tiling.Tile;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Deadline;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.List;

/// For sites among candidates, where only the balls centred at them count: it weighs each one.
final class CandidateOracle implements Oracle {
  private static final int TILE_SIZE = 32;

  /// Settling repairs an overload more cheaply than shaving does.
  private static final double RISK_FOR_A_LOSS = 0.3;

  private final Space space;
  private final Tiling centres;
  private final ParallelLoop loop;

  CandidateOracle(Points candidates, double radius, ParallelLoop loop) {
    this.space = candidates.space();
    this.centres = new Tiling(candidates.embed(), 2 * space.toChord(radius), TILE_SIZE);
    this.loop = loop;
  }

  /// Looking at every ball is cheap, so it does.
  @Override
  public Inspection inspect(Weighted rows, double radius, double share, double limit) {
    Deadline began = loop.deadline().fromNow(0);
    Shaved shaved = shave(rows, radius, limit);
    double loss = rows.total() - shaved.rows().total();
    return new Inspection(shaved.balls(), RISK_FOR_A_LOSS * loss, began.secondsElapsed());
  }

  @Override
  public Shaved shave(Weighted rows, double radius) {
    return shave(rows, radius, 1);
  }

  /// Scales each ball above the limit down to 1. Weights only fall, so a ball stays as it is left.
  private Shaved shave(Weighted rows, double radius, double limit) {
    Weighted shaved = rows.rounded();
    double reach = space.toChord(radius) * (1 + 1e-9) + 4 * space.embeddingError();
    List<Tile> tiles = centres.tiles();
    record Weigher(Neighbours near, VectorList found) {}
    List<Weigher> done =
        loop.forEach(
            tiles.size(),
            () -> new Weigher(new Neighbours(), new VectorList()),
            (weigher, index) -> {
              Tile tile = tiles.get(index);
              rows.tiling().gather(tile.box(), reach, weigher.near);
              weigher.near.weigh(shaved.weights());
              loop.countWork((20L + 2L * (tile.to() - tile.from())) * weigher.near.size);
              for (int centre = tile.from(); centre < tile.to(); centre++) {
                if (trim(centre, reach * reach, limit, weigher.near)) {
                  weigher.found.add(vector(centre));
                }
              }
              shaved.lowerTo(weigher.near);
            });
    return new Shaved(shaved, VectorList.join(space, done.stream().map(Weigher::found).toList()));
  }

  private boolean trim(int centre, double squaredReach, double limit, Neighbours near) {
    double[] squares = near.squaredChords(centres.vectors().values(), centre);
    double load = 0;
    for (int i = 0; i < near.size; i++) {
      load += near.weights[i] * below(squares[i], squaredReach);
    }
    for (int i = 0; i < near.size && load > limit; i++) {
      if (squares[i] < squaredReach) {
        near.weights[i] = Weighted.scaledDown(near.weights[i], 1 / load);
      }
    }
    return load > limit;
  }

  private double[] vector(int centre) {
    int offset = centres.vectors().offset(centre);
    return Arrays.copyOfRange(centres.vectors().values(), offset, offset + space.components());
  }
}
