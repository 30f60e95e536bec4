/// The anytime search for a [Certificate]; start at [BoundSearch]. It knows no partitions.
package depot.bound;
