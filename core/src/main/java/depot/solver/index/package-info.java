/// The index of the working set that the search for sites uses. Start at [BucketIndex].
package depot.solver.index;
