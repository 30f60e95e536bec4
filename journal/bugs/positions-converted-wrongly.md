# Some positions were converted far from their place

> FI10, FI26

**Found by.** An independent tester of files.

**How it showed.** Web Mercator beyond the 180th meridian was moved onto it, 3,615 km off. 43 systems on old datums were up to 400 m from PROJ in parts of their area.

**Cause.** Proj4J stops at the edge of its map, and has one shift for a datum that PROJ shifts by region. The list was made from five places in each area.

**Fix.** Mercator wraps, and any other position must convert back. Each system is compared at 54 places. The 44 that fail somewhere have a grid of 32 by 32 cells, and are refused by name in the bad ones; to refuse them everywhere would have lost ED50. Of 97,280 random places in all systems, none failed to convert back, 95 were refused, and three systems (EPSG:4277, 23033 and 27700) had a place up to 140 m from PROJ.

**Cost.** Two more projections for each position that is not in Mercator.

**Tests.** `MisreadFilesTest`.
