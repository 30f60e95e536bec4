# A load's hash gave its drop to any token

> LI3, UF2

**Found by.** An independent tester of limits.

**How it showed.** A file had one row for a quiet partition. The ingest and read tokens listed its load, and four million guesses offline gave the drop in 3 to 28 s.

**Cause.** Every token got each load's hash. Its default id is half of that, and is also in the status, in cursors and in refusals.

**Fix.** `LoadPrivacy` decides what a caller learns of loads. For all but the export and admin tokens, a load of up to 100 rows has no hashes, and an alias for its id: the id under AES key wrap, keyed by the cluster's secret, so it can still be closed. Such loads are not listed in the order of their ids, nor after a cursor that the caller made up, since either would give the id away by bisection. The guards of `ingest` ask whether a load has a hash that they computed. A tester of the fix found a small file's hash among the `parts` of a large load, so those are hidden too.

Hiding every load's hash would have stopped each command of 0.2.0 from resuming a load with `--load`, with nothing gained for large ones. A keyed default id would have made every file that 0.2.0 saved count again.

**Cost.** A command of 0.2.0 with the ingest token refuses to send again a load of up to 100 rows that has a `--load`. Up to two more reads for such a load. Whoever may save rows can still test a guess by sending it, since rows must count once. A larger load can be guessed if all its rows but one or two are known, or repeat one place.

**Tests.** `DisclosuresIT.noReplyHasTheHashOfASmallLoad` and `theIngestTokenKeepsItsGuards`.

**In plans.** A plan's `openLoads` still had such an id. It now gets the same alias as it is sent, which costs one pass over its JSON for those tokens (`PlanRoutesTest.aPlanShowsTheHashOfASmallOpenLoadOnlyToThoseWhoMaySeeDrops`).
