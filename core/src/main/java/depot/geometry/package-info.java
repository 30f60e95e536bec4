/// Spaces and their distances, points, the nested grid, and the rounding of bounds.
package depot.geometry;
