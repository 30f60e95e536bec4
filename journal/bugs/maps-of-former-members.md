# The maps that former members go by (no id)

> no id

**How it showed.** By reading [the last fixes](forgetting-a-group.md), and by adding declared losses to its random histories. A node that has deleted its replica relies on its map to learn that the group has moved.

| What happened | Cause | Fix |
|---|---|---|
| Former members ran as the group, beside one old disk, without the entries since | The one on B's map that knew of the move had since been replaced, and declared lost. It was skipped, and others had to answer in its place only if the *log* listed it | Those who stand in for a lost witness are witnesses too (`RestartGate.standIns`) |
| A member whose disk was put back to before its joining ran on a late invitation, without what it had acknowledged | An outsider needs only a majority of the listed members, and a lost one counted towards that | Beside a lost member it needs what an empty newcomer does (`RestartGate.awaitedIfOutside`) |
| A power cut could keep the deletion of a replica, and bring back the map from before the move | The map was renamed into place, and its directory was not synced | It is synced |
| With one old disk, a group waited after a power cut until that node was restarted | The disk dated from the member's joining, and its map listed the dead node that it had replaced. The replica kept the members that it was hosted with, whatever maps arrived | It takes those of each later map, as a restart would |

**Cost.** One more sync for each save of the map. No format changes.

A disk that was too full for the map could still go by an old one. [That is mended too](entry-at-leaving.md).

**Tests.** In the order of the table: `FormerMemberTest.oneWaitsForTheSuccessorOfALostMemberOnItsMap`, `DeclaredLossTest.aLostMemberDoesNotVouchThatAnOldDiskWasNeverAdded`,
`ReplicaReconcilerTest.theNameOfTheSavedMapIsSynced`,
`UnhostedGroupTest.aMemberWithAnOldMapStopsWaitingForADeadFormerMemberOnceItHasTheNewOne` with `ReplicaReconcilerTest.aHostedReplicaIsToldTheMembersOnALaterMap`.
