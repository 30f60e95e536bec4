# A node that was killed as it took the catalog's map forgot a lost partition

> N11

**Found by** an independent tester, by reading.

**How it showed.** The catalog had lost a partition that one node's map still had. That node saved the catalog's map, and was killed before it had recorded the loss. Nothing then knew of the partition.

**Cause.** The forgotten map was only in memory, and the map on disk was replaced on a schedule of its own.

**Fix.** `MapForks` keeps both maps in the file `map-forks`, which is written before the map and deleted once the loss is recorded. It keeps the pair, because the partition may have been added again by the next start. To hold the new map back was no option: a node must save it before it deletes a replica.

**Cost.** None without such a fork. A kill just after the record can record the loss a second time.

**Test.** `ForgottenMapsTest.aNodeThatIsKilledAsItTakesTheCatalogsMapKeepsItsEvidence`.
