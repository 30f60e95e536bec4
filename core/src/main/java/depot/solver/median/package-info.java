/// The least total of weight × distance and of the depots' costs, with prices that prove it: the
/// k-median and facility location problems, on cells. See docs/guide/cost.md for the proof.
package depot.solver.median;
