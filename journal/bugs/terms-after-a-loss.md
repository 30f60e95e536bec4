# A lost node's entries could pass for newer ones

> KL4, in part

Ids: KL4, in part.

**How it showed.** By reading, and in a test. One member was down while the other two elected a leader and took batches. One of those was declared lost, and the other's disk
emptied. The group went on from the first member's term, and so used terms again that the lost node had.

**Cause.** Raft assumes that a term and an index name one entry. If the lost node returned, its entries matched others by that name, and it applied its own in their place until
[the logs were compared](differing-replicas.md). Or its log counted as the most advanced, so that an empty replica copied it.

**Fix.** A member that starts without a lost one first raises its term by a million. What the lost node alone holds is then older than all that follows.

**Cost.** One more election for each such start.

**Test.** `DeclaredLossTest.whatALostMemberAloneHoldsIsOlderThanAllThatFollows`.
