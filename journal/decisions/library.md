# The library, the modules and JSON binding

> What core exports and why; the client without Parquet; what binding cost

## The problem

A review ran `core` as a library. It worked, but a plan took five lines of internal types, the jar had 77 public types and no documented
entry, and `Question` took 13 positional arguments. The HTTP client depended on Parquet, JTS and two native codecs.

## The API

`depot.KCenter` is a facade over `LocalPlanner`, which `depot plan FILES` calls too. The command does not use the facade itself, because it
indexes its files chunk by chunk and needs that index again for the map. [docs/reference/library.md](../../docs/reference/library.md) is the guide.

A module exports whole packages, and the types that a user needs shared packages with k-d trees and searches.

| Option | Verdict |
|---|---|
| All exported types in the package `depot`, as the review proposed | `KCenter` uses the planner, which uses `Question`, so that package would be in a cycle with nearly every other |
| Copies of `Plan`, `Question` and `Points` for users | Two types for each concept, and the client would need converters |
| **Export `depot`, `depot.geometry` and `depot.plan`, and move the internals out of them** | Chosen. The tools went to `depot.spatial`, and the packages still depend one way |

The aim was about ten exported types. There are 16 top-level ones: `KCenter`; `Points`, `Space`, `Polygon` and `Sphere`; and eleven in `depot.plan`, most of them parts
of a `Plan`. The README's example names five. `Space` and `Points` still show some methods that only the algorithms need.

- **The other modules stay on the class path,** where they see core's internal packages. Qualified exports would have listed most of those packages, and made
  the service a module too. `LayersTest` still guards the dependencies.
- **`-Xlint:exports` finds internal types in the API.** One is left: `Siting.Among.tree()`, the cache of the candidates' k-d tree, which the Javadoc hides. The warning is
  also suppressed on the records that use `@Nullable`, so that users need no jar of annotations.
- **A reproducible plan** needs more than a seed: one thread, a clock that counts work ([the quality gate](quality-gate.md)), and a fixed memory budget, because the size of
  the nets follows the heap. These are settings of `KCenter` and not of `Question`, which is also the format of the HTTP API. It was tested on one machine only.
- **`KCenter.verify` takes the raw points,** and not the solver's index, so that it stays independent of the solver.

`LibraryIT` runs the README's example on the module path with core's jar alone, and builds the Javadoc with warnings as errors. Doclint's check for missing
comments and tags is off, since it demands `@return` on every accessor.

## The client without Parquet

The module `files` now holds the parallel file reader, gzip, Parquet and the polygon validator, with Hardwood, Snappy, Zstandard and JTS. The client keeps Jackson and FastCSV,
since a certificate is CSV. The price is that the CSV parser's classes in `depot.formats` became public. The readers of questions and GeoJSON take the validator as a parameter.

## Jackson's binding

**`plan.json` is bound to one record,** `PlanDocument`. Before, a writer and a reader each spelt out every field. Eight plans written by the old code (of every kind, with
fixed depots, candidates, a scope and a warm start) are read and written again to the same bytes.

The review expected binding to save 400 lines. **It added about 100.** Half of the old reader was comparisons between fields, which binding cannot do. And the
same strictness took code: scalars go through our own deserializers, which take `3.0` but not `2.5` or `"3"` for an integer, and an exception's path is turned back into a message
such as `partitions[0].version is missing`. The gain is that the format is declared once, in order and with its types.

| A plan of 2,000 sites, two runs on a busy machine | By hand | Bound |
|---|---|---|
| Write, best of 150 | 3.2, 2.4 ms | 3.2, 2.5 ms |
| Read, best of 150 | 2.5, 1.7 ms | 4.9, 3.3 ms |
| First read and write in a new JVM | 443, 467 ms | 492, 639 ms |

A document is parsed to a tree and then bound, so the limit on depth and the check for duplicate fields are unchanged, and a message can quote the bad value.
Reading became slightly stricter: a known field of the wrong type is refused even where it used to be skipped.

**Left by hand, without trying binding:**

- **Questions.** Six of their 17 fields cannot be bound plainly. `sites` is a word, an array or packed bytes, and is streamed so that a million candidates never become a tree.
  `radius` is a number or a length with a unit, `fixed` and `score` depend on the space, and `within` and `exclude` are recursive GeoJSON. Each of the rest takes one line to read today, and would take a
  component and a default. Binding would also copy the polygons' tree, whose memory `HostileQuestionsTest` bounds.
- **Batches of drops,** which are streamed into primitive arrays.
- **Loads,** whose JSON is flat while the record is nested, and is read and written in 25 lines.
