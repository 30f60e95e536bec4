# Files that were misread with exit code 0, and ordinary ones that were refused

> Degrees on a plane, stale columns, unlimited rejects, counts in thousands, titles, WKT

An analyst's review found them; its files are in `service/src/test/resources/planner`. [Reference systems](../decisions/reference-systems.md) have an entry of their own.

| Fault | Now | Not chosen |
|---|---|---|
| `X,Y,Z` in degrees was grouped by height | Refused, unless the points begin at the origin, where made-up data lies and the Earth has sea | Passing on any one point there: a failed geocode excused a whole file. Refusing all that fit degrees: our own planted workloads do. Asking the list of towns: it would pass deserts and seas |
| Stale `lat,lon` beat the geometry | Refused in every format, and in Python | Preferring the geometry: either may be the stale one. Comparing every geometry column of CSV: `depot_point` is another place |
| `--rejects` dropped 97% of rows without a trace | Over 1% is refused, and the plan has `rejectedRows` | |
| `82,872` was a bad count | Read, where the file's first coordinates show the other mark to be the decimal one | Deciding row by row, which fails on whole degrees |
| No final line break was refused | Refused only if the last number is shorter than 95% of those above | "Shorter than all": one short number would hide every cut. A cut to a usual length now passes, with a warning |
| Titles, `sep=`, blank rows, WKT | Read. A title line that reads as a row is refused, since sorting puts rows above a header | |
| A stray quote swallowed lines with too few columns | Refused if such a line holds a drop | Making line breaks in quotes opt-in, which refuses every address of two lines |
| Cut and overlapping exports | `--rows N` | Nothing in the bytes tells |

**Saved loads.** A load's id is a hash of its rows, so a reader that accepts one more row would save the file twice. A chunk notes when it gave other drops than a literal reading would, and a new refusal has the fault `DOUBT`.
Only then is the file read again literally, as 0.1 did, and if the cluster has that load, it is read so from there on. Reading every new file both ways would have added a pass to every ingestion.
Thirteen files, one of them also under `--load`, were saved by 0.1.0 and then sent and retracted by this reader: no row was new, and each was retracted whole.

**Speed.** One thread, best of five passes, three runs, in CPU-seconds. 6.7 million plain rows: 0.77 to 0.85 before, 0.75 to 0.85 after. With five columns and a count: 1.38 to 1.62, and 1.39 to 1.61.

**Tests.** `OrdinaryCsvTest`, `PlannerInputsTest`, `EarlierLoadsIT`, and `python/tests/test_geometry.py`.
