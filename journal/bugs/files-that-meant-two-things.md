# Six kinds of ordinary file gave a wrong figure in silence

> FL1, FL2, FL3, FL10

**Found by.** An independent tester, with files shaped like those of other tools.

| File | It showed as | Now | Not chosen |
|---|---|---|---|
| A merged extract with two versions of a way | 121 s for 1,736 s | Refused. One more pass; ids are kept only if they do not rise | Keeping the newest version: GraphHopper's reader does not give it, and a deleted object leaves no version |
| One row for each two-way road | 120 s for 60 s | `oneway` is read. Without it, a table in which under half of the rows have a reverse needs `--one-way` | Accepting strongly connected tables: a two-way ring is one too |
| CSV beside a `.prj` | 91,436 for 55,598 m | Refused unless it agrees, or `--columns` is given | Converting: ESRI's text has no code, and only verified codes are converted |
| No header, and `--columns lat=53.0,lon=5.0` | 1 drop of 2 | Refused, as a number names no coordinate column | Columns by position: a second way to name them |
| `12.000` beside whole coordinates or WKT | 12 | A bad row, unless another number shows the mark | Trusting commas between fields: spreadsheets write those in any locale |
| The same as text in GeoJSON or Parquet | 12 | A bad row, since those formats have numbers | Mending CSV alone, as we first did |
| An edge from 177° to −178° | The other 355° | Refused where polygons come in | Refusing in `Polygon` or `Scope`, which stored plans and logs also pass through |

A table that lists both directions may also say `oneway` false in each, with different times. So a way back is added for every such row only where most have none.
The extra pass over an extract was not timed.
