/// Searches for sites that may leave some of the weight uncovered.
package depot.solver.partial;
