/// Points, polygons, and the spaces that they lie in.
package depot.geometry;
