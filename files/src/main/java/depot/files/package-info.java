/// Reads users' files of drops in parallel ([DropFiles]): CSV, gzip, Parquet and GeoParquet. Also
/// validates users' polygons ([PolygonValidator]). The client needs neither, and so is spared their
/// libraries.
package depot.files;
