/// Proves a lower bound by weighting boxes of drops, where some of the drops may stay uncovered.
package depot.bound.boxes;
