# An interrupted `--command` could be neither finished nor retracted

> LD13

**Found by** an independent tester.

**How it showed.** A command that shuffled 1,500,000 rows was killed after its first batches. Run again, `ingest` and `retract` both exited with 1.

**Cause.** A load's batches are its rows in order, and the only copy of that order was deleted as the command ended.

**Fix.** The copy stays until its loads are finished or retracted. The next run reads it if its own output has the same lines, and otherwise names it. The same goes for a pipe.

At first, a run that finished deleted every copy under its id. The tester showed that a pipe for other partitions then took the only copy of an unfinished load. Now only copies with the same lines go.

Sorting the rows would serve another machine too, and a load that is complete. But it slows every backfill, changes the hashes of loads that exist, and does nothing for a table that has changed meanwhile.
So the copy is lost with the temporary directory, and a complete load can be retracted only by its rows in their order.

**Cost.** One hard link. After an interruption the copy takes room, no purge reaches it, and the next run hashes the lines of both.

**Test.** `KeptPipesTest`, and the lab's `LD13`; `LD13b` for the complete load, which is left.
