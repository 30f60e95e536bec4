/// Lowers the mean distance from a drop to its site, within a given radius.
package depot.solver.trips;
