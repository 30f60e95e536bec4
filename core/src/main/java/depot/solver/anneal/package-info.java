/// Annealing, which moves all sites at once where drops fill space solidly. Start at [Annealing].
package depot.solver.anneal;
