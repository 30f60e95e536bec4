package depot.bound.lp;

import depot.bound.tiling.WeightedTiling;
import depot.spatial.Vectors;

/// Weights that overload no closed ball, and the centres of balls that they overloaded before they
/// were lowered. A ball is *overloaded* if the rows in it weigh more than 1.
public record FeasibleWeights(WeightedTiling rows, Vectors balls) {}
