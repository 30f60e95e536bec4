/// Assigns demand to sites that each take only so much of it.
package depot.solver.capacity;
