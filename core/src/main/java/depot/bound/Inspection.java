package depot.bound;

import depot.geometry.Vectors;

/// What a look at a random share of the balls found.
///
/// @param balls the centres of balls that the [Programme] should know
/// @param risk an estimate of the weight that will be lost by the time no ball is overloaded
/// @param proofSeconds an estimate of the time to look at all the balls
record Inspection(Vectors balls, double risk, double proofSeconds) {}
