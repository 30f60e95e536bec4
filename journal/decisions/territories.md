# Territories: lines first, and then ask who serves each face

**The problem.** The map had only circles, which overlap, and nothing by road or under a capacity. The polygons must agree with `depot assign` under every rule, also across the 180th meridian and at the poles.

## Options

| | Why not |
|---|---|
| JTS's planar Voronoi diagram | Wrong on the sphere, and it has no answer for roads or boxes. Not built |
| Contours of the look-up, sampled on a quadtree | One mechanism for every rule, but never exact: at 10 m we estimated 0.1% of Prince Edward Island's drops on the wrong side, and 200 look-ups for each level of each corner. Not built |
| A polygon for each site, and then overlays for the boxes, the area and the clip | Each rule would be written a second time, as geometry. Not built |
| **Cut the map by every line where the answer may change, and ask `Assigner` about each face** | Chosen |

A line too many costs only time, since faces of one site are merged. A line that fails to close would merge two sites' faces, so:

- Each Voronoi cell is cut by itself, with a k-d tree as the oracle, and gives all its edges. No triangulation has to be consistent, so sites may be in a line or on a circle.
- Corners within a centimetre are joined, and JTS's snap rounding nodes everything on a grid of nine decimals.
- The sphere is worked on as vectors, in eight skew octants. Arcs become longitude and latitude last, and what passes the 180th meridian is drawn again from the other side. The poles need no case.

By road the generators are the stops, and only edges between stops of different sites are kept. What a shore hides from its stop is halved until the look-up is the same all over it. That alone is not exact.

## Measured

One run each of the whole command, on three cores of a busy machine, with no AOT cache. Shapely then held each row of `depot assign` to its site's polygon; GDAL's `ogrinfo` and GeoPandas opened the files.

| Plan | Seconds | File | Drops outside |
|---|--:|--:|--:|
| Malta by road, 30 sites | 4.2 | 0.3 MB | 0 of 10,080 |
| Prince Edward Island by road, 30 sites | 5.8 | 0.8 MB | 0 of 77,800 |
| `courier`, 2,000 sites | 6.8 | 9.8 MB | 2 of 2,000,000, by 3 cm at most |
| `courier`, 498 sites under a capacity, 10,402 rows of boxes | 7.1 | 5.0 MB | 1 of 2,000,000, by under 1 cm |

## Wrong guesses

- **Giving a shared box to its main site alone,** as a look-up does, left 22,104 of those two million drops outside their site's polygon, because `depot assign` deals a box to all its sites. Such a box now belongs to each.
- **A fixed tolerance of 10 cm** misplaced 1 of 3,000 drops in a plan with a radius of 400 m at the South Pole. It now shrinks with the radius.
- **A box drawn a hair larger on every side** overlaps its neighbour, since boxes end one bit short of a round number and the next begins on it. Such a side moves inwards.

## Left out

`depot plan --out` does not put them in `map.html`: that would add seconds and megabytes to every plan. A great circle is a curve in longitude and latitude, so the files are large: their size goes with the inverse root of the tolerance.
