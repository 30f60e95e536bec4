/// The [Segment]: sorted, packed and checksummed drops under the grid's tree.
package depot.index;
