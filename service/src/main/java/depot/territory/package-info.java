/// The area that each of a plan's sites serves, as polygons. Start at
/// [depot.territory.Territories].
package depot.territory;
