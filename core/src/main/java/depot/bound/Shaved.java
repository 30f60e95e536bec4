package depot.bound;

import depot.geometry.Vectors;

/// Weights that overload no closed ball, and the centres of balls that they overloaded before they
/// were lowered. A ball is *overloaded* if the rows in it weigh more than 1.
record Shaved(Weighted rows, Vectors balls) {}
