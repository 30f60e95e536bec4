# Those who answer in place of a lost node were too few (no id)

> no id

**How it showed.** By reading. A start that skips a lost node must hear from the group's present members, since the lost one may have been all that knew of a move. With one old disk and a node that had long been off,
the former members could still run without the batches since:

| Who was not asked | Fix | Test |
|---|---|---|
| The successor of a stand-in that had left meanwhile. Its "elsewhere" counted as an answer | Those whom it names are awaited too (`RestartGate.awaitedInPlaceOfLost`) | `FormerMemberTest.oneThatStandsInForALostMemberAndHasLeftIsNoAnswer` |
| A newcomer that Raft had added, and the map had not recorded | Newcomers stand in too | `LostNodesTest.thoseThatHoldAGroupAnswerInPlaceOfTheLostNode` |
| Everyone on the present map, if the operator's command reached the old disk's node before gossip did | The map is sent before the declaration | `LostNodesTest.aPeerGetsTheMapBeforeTheDeclaration` |

Only the first was forced as far as the old list running. The other two tests check whom a start would ask.

**A race that the third fix brought in.** The map could have a changed record of the lost node, still as active. If the peer acted on that map after the declaration had come, it withdrew the declaration, and a catalog without a majority
went on waiting. Now only a record that is later than the one at the declaration withdraws it: `LostNodesTest.onlyALaterRecordWithdrawsADeclaration`.

**Cost.** A start beside a lost node also waits for a dead newcomer, until the move is called off or that one is declared lost too. The command makes one more call to each peer.

**What remained** was [a newcomer that the map had forgotten](forgotten-newcomer.md).
