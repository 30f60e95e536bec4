# A kept replica that blocked a move back (no id)

> no id

**How it showed.** A replica [differed](differing-replicas.md), was set aside, and was replaced. A later move of that group to the same node never ended.

**Cause.** A replica waited for as long as `GROUP.differs` existed, whether or not that was still its own.

**Fix.** The wait also ends when a leader invites the node, which it does only for one that is no member. The new replica runs beside the kept files. If it differs too, the earlier directory
becomes `GROUP.RANDOM.differs`. Nothing is deleted, and a purge names each. The catalog does not invite a dropped member whose replica has failed, so that one stays stopped and in the status.

**Cost.** None.

**Test.** `DifferingReplicaTest.aGroupMovesBackToANodeThatKeepsAReplicaThatDiffered`.
