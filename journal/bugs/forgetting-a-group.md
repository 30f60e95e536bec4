# More ways in which a deleted replica revived an old list of members (no id)

> no id

**How it showed.** We read [the first fix](former-member.md) again, and then ran the restart gate in random histories of moves. In each case one disk is put back, a node has long been off, and those that know
better are silent. B has left the group and deleted its replica. The former members then ran as the group, without the entries since.

| What B did | Cause | Fix |
|---|---|---|
| It stopped within a second or so of the deletion | It asks the members on its map, which was saved only periodically. The old one named just the former members | It saves the map before it deletes |
| It had no tombstone, and the one on its map that knew had left too | "Elsewhere" counted as an answer | The successors that such an answer names must answer in its place |
| It got an invitation that was late | A newcomer copied any log that a majority had answered with, and gave up its tombstone for that | It needs a majority that *runs*, a running holder of a fence, or all the members on its map |
| It deleted its replica during a later move, which the map had not recorded | The one that knew was not among the map's replicas | It deletes only while all the leader's members are among them |
| Its thread stalled before the deletion, while a move that was called off went on and added it | The last check came before the replica had stopped | Once stopped, a log that goes beyond the leader's report is kept. That also covers a deposed leader |

A replica with nothing could also skip one silent member of a map of four, whatever the log listed. It now does so only beside a list of four or more (`EmptyReplicaGateTest`).

The second cause also stopped a group for good, until a restart. A member whose disk dated from its joining waited for the member that it had replaced, which could only say "elsewhere".

**Cost.** Two syncs before a deletion, and one reading of the log. A stale replica stays until a later move of its group has added its newcomer and been recorded. No format changes.

Later readings found [four more](maps-of-former-members.md), and [the rule that covers a full disk too](entry-at-leaving.md).

**Tests.** In the order of the table: `ReplicaReconcilerTest.theMapIsSavedBeforeAReplicaIsDeleted`, `FormerMemberTest.oneThatHasNoTombstoneWaitsForTheSuccessorOfAMemberOnItsMap`,
`FormerMemberTest.aLateInvitationDoesNotReplaceATombstoneWithAnOldLog`, `ReplicaReconcilerTest.aReplicaIsKeptWhileTheGroupHasAMemberThatTheMapHasNotRecorded`,
`UnhostedGroupTest.aReplicaThatHasBeenAddedSinceItsReleaseKeepsItsFiles`. For the stop, `UnhostedGroupTest.aMemberWhoseDiskSaysThatItHadLeftTakesTheAnswerOfOneThatHasLeftSince`.

`RandomMovesTest` has the random histories; `-Dmoves.histories` makes a long run. It found the fourth case, once in 100,000. It has fences and rebuilds, and `RandomLossesTest` has declared losses and uncommitted entries.
