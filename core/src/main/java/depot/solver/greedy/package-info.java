/// Greedy methods that need no search: farthest-first, and recentring.
package depot.solver.greedy;
