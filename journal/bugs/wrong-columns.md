# The wrong columns were read (IN13)

> IN13

**How it showed.** `--columns` swapped a plan's own sites. `assign` used `lat,lon` where the plan had used others. In GeoJSON, the geometry was read
in place of the named properties.

**Cause.** Sites were read like drops, the plan's columns applied only to the same list of names, and `Latitude` matched the geometry's `lat`.

**Fix.** A plan's sites are known by their place or header. `assign` uses the plan's columns if the files have them. GeoJSON reads the named
properties.

Since `columns.json` comes with the plan, a forger could choose the columns that `verify` reads. So it now prints them.

**Cost.** None.

**Tests.** `MisreadInputTest.aPlansOwnSitesAreNotReadByTheColumnsOfTheDrops`, `MisreadInputTest.assignReadsThePlansColumnsOfAnyFileThatHasThem`,
`MisreadInputTest.columnsMayNameThePropertiesOfGeoJson`.
