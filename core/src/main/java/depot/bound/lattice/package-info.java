/// Rows and weights for drops that fill a volume. Start at [SoftBallLp].
package depot.bound.lattice;
