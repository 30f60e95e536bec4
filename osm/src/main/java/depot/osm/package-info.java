/// Reads OpenStreetMap. No other package uses GraphHopper.
package depot.osm;
