# A replica that started and failed in turn was never replaced

> KL22

Ids: KL22.

**How it showed.** By reading, and then in tests. A replica whose start succeeds, and whose first entry fails, kept its place for ever. If it was one of a fence's two holders, the other never rebuilt the group.

**Cause.** Every start, however short, counted as a recovery. It reset the node's timer for asking to be replaced, and the other holder's timer for a rebuild; and it lifted the replica's own fence.

**Fix.** A `FailureStreak` ends only after a run of 10 s. A synced entry would not do as the sign: a replica may sync every entry and apply none. A replica that fails again within its streak has *relapsed*:

- its node counts the whole streak towards `--repair-after`;
- it answers its peers' polls as a failed replica does, so they keep its fence and go on counting towards a rebuild;
- it waits 8 s, not 2, before it starts again. A leader that needs it has stepped down by then, so its log stands still while the new members copy it.

A first start after a failure is trusted, as before.

**Cost.** After two failures within 10 s, a mended replica starts up to 6 s later. For 10 s more it stays fenced, and its node stays away if it was. A holder polls a running peer once more before it lifts a fence.

**Tests.** `NodeRegistrationTest.aNodeWhoseReplicaStartsAndFailsInTurnAsksToBeReplaced`, `FencingTest.aSurvivorRebuildsThoughTheOtherHolderStartsAndFailsInTurn`.
