package depot.bound.exact;

import static depot.spatial.Vec.below;

import depot.bound.lp.FeasibleWeights;
import depot.bound.tiling.Neighbours;
import depot.bound.tiling.Tiling;
import depot.bound.tiling.Tiling.Tile;
import depot.bound.tiling.WeightedTiling;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.spatial.Slack;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import depot.spatial.Vectors.VectorList;
import java.util.List;

/// For sites among candidates, where only the balls centred at them count: it weighs each one.
public final class CandidateOracle implements SeparationOracle {
  private static final int TILE_SIZE = 32;

  /// Convergence removes an overload for this share of the weight that scaling the ball down would
  /// lose.
  private static final double EXPECTED_LOSS_SHARE = 0.3;

  private final Space space;
  private final Tiling centres;
  private final ParallelLoop loop;

  public CandidateOracle(Points candidates, double radius, ParallelLoop loop) {
    this.space = candidates.space();
    this.centres = new Tiling(Vectors.of(candidates), 2 * space.toChord(radius), TILE_SIZE);
    this.loop = loop;
  }

  /// Checking every ball is cheap, so `share` is ignored.
  @Override
  public Separation separate(WeightedTiling rows, double radius, double share, double limit) {

    FeasibleWeights feasible = scaleDownAbove(rows, radius, limit);
    double loss = rows.total() - feasible.rows().total();
    return new Separation(feasible.balls(), EXPECTED_LOSS_SHARE * loss, 1);
  }

  @Override
  public FeasibleWeights makeFeasible(WeightedTiling rows, double radius) {
    return scaleDownAbove(rows, radius, 1);
  }

  /// Scales each ball above the limit down to 1. Weights only fall, so a ball stays as it is left.
  private FeasibleWeights scaleDownAbove(WeightedTiling rows, double radius, double limit) {
    WeightedTiling feasible = rows.rounded();
    double reach = Slack.widen(space, space.toChord(radius), Slack.CHORD_SUM);
    List<Tile> tiles = centres.tiles();
    record ThreadState(Neighbours near, VectorList found) {}
    List<ThreadState> done =
        loop.forEach(
            tiles.size(),
            () -> new ThreadState(new Neighbours(), new VectorList()),
            (state, index) -> {
              Tile tile = tiles.get(index);
              rows.tiling().gather(tile.box(), reach, state.near);
              state.near.readWeights(feasible.weights());
              loop.countWork((20L + 2L * (tile.to() - tile.from())) * state.near.size);
              for (int centre = tile.from(); centre < tile.to(); centre++) {
                if (scaleDownIfAbove(centre, reach * reach, limit, state.near)) {
                  state.found.add(Vec.at(centres.vectors(), centre));
                }
              }
              feasible.lowerTo(state.near);
            });
    return new FeasibleWeights(
        feasible, VectorList.join(space, done.stream().map(ThreadState::found).toList()));
  }

  private boolean scaleDownIfAbove(int centre, double squaredReach, double limit, Neighbours near) {
    double[] squares = near.squaredChords(centres.vectors().values(), centre);
    double weight = 0;
    for (int i = 0; i < near.size; i++) {
      weight += near.weights[i] * below(squares[i], squaredReach);
    }
    for (int i = 0; i < near.size && weight > limit; i++) {
      if (squares[i] < squaredReach) {
        near.weights[i] = WeightedTiling.scaledDown(near.weights[i], 1 / weight);
      }
    }
    return weight > limit;
  }
}
