/// Simulated annealing of sites against the convex hulls of grid cells, for drops that fill an
/// area. Lengths are in sides of a cell.
package depot.solver.hull;
