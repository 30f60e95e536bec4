# A replaced replica with a higher term was never deleted

> RA9

Ids: RA9.

**How it showed.** A replica raised its term while it was cut off, and was replaced. It stayed on its disk, and `depot purge` never ended.

**Cause.** Its node distrusted a leader of a lower term, and nothing raised that term.

**Fix.** The comparison is skipped for a replica whose own recovery has found, from the most advanced log, that it is no member. The leader and the catalog must still confirm that.

**Cost.** None.

**Test.** `ReplicaReconcilerTest.aReplicaThatIsOutsideIsReleasedThoughItsTermIsHigher`.
