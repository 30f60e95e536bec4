# Declared reference systems are converted by Proj4J, where it is right

> A list of the EPSG codes on which Proj4J agrees with PROJ; all others are refused by name

**The problem.** Web Mercator GeoParquet was planned at face value: 55,660 for a true 27,799 m. `GEOGRAPHY` in grads was taken for degrees, SRIDs were skipped, and Parquet and GeoJSON had different lists of what is in degrees.

| Option | |
|---|---|
| Refuse all but WGS 84 | Safe, but most national data is projected |
| Plan on the file's plane, scaled by its unit | Wrong by the projection's distortion, which is a factor of two at 60° in Mercator |
| PROJ itself | Native code, and a database |
| Proj4J for every code that it knows | Tried, and wrong: against PROJ it put EPSG:3994 2,034 km off, 5513 3,221 km, 5880 17 km, and NAD27's systems up to 267 m |
| Proj4J for the methods that look right | Errors turned up in single codes of good methods too, such as 6997, 89 km off |
| Proj4J for the codes that were compared | Chosen: 4,864 of 5,755 are within 20 m at five places of their area. `tools/epsg-list.py` writes the list |

Positions are rounded to seven decimals, so that a load's hash seldom depends on a processor's sine. Degrees that need no shift keep their bits.
A polygon's edges are halved until they follow the projected line: between converted corners, a UTM box of 200 km was over a kilometre off.

**A Euclidean cluster or plan takes the file's own units.** Sites are read before the drops, so `TargetSpace` looks the space up, and only when a file could be read both ways.

**Tests.** `ReferenceSystemsTest`, `PlannerInputsTest`, `EarlierLoadsIT.aEuclideanClusterTakesProjectedFilesInTheirOwnUnits`.
