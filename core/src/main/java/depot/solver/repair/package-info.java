/// Makes a radius true for all the drops. Start at [ConstraintGeneration].
package depot.solver.repair;
