/// Local search for sites that cover the working set at a given radius. Start at [CoverSearch].
package depot.solver.cover;
