/// The geometric tools of the algorithms: vectors, k-d trees, grids, Z-order, point-in-polygon
/// tests, and the rounding of bounds.
package depot.spatial;
