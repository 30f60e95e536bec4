/// The index of weighted vectors that the search for a bound uses. Start at [Tiling].
package depot.bound.tiling;
