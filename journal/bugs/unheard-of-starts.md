# A peer that had not heard of a second process still accepted the first

> KL1

Ids: KL1.

**How it showed.** [Numbered starts](two-processes-one-name.md) rest on a start reaching every peer at its restart gate. In four ways a peer missed it, or forgot it. That peer was then a majority
with the first process, so the group could have two logs. Each way was forced in `TwoProcessesTest`.

| The peer that did not know | Fix | Test |
|---|---|---|
| A newcomer that had caught up, and was not listed yet | Each list of members is sent with those members' starts (`AppendedStarts`). A replica that copies a newer list than its answers had asks again | `aNewcomerThatTheLaterProcessNeverCalledRefusesTheEarlier` |
| One that lost power just after its answer, or had once failed to write the table | The answer waits for the write, for up to a second. A failed write is repeated | `aStartIsOnTheDiskBeforeItIsAnswered`, `aStartThatCannotBeSavedIsAnsweredAndSavedLater` |
| One that a start skipped before the founding | That start needs one answer, and is recorded before the founding. Replicas read the record before their first command (`FoundingCheck`) | `aGroupThatBothProcessesFoundedTakesCommandsOnlyFromTheLater`, `noReplicaOfAnUnfoundedGroupRunsUnheard` |
| An emptied holder, while the first process still had its promise for an earlier fence | A fence is recorded with the members' starts | `anEmptiedHolderDoesNotTakeTheEarlierProcessForTheOther` |

Two more ways came with a rule that let a start skip one member of four, and went when [that was undone](restart-among-four.md): `theLaterProcessSkipsNoMemberOfFour`.

**Cost.** A start waits for one sync at each peer, or a second at a hung disk. A new partition's first batch waits for one more commit of the catalog, and so for the catalog if that stops in the very moment of the founding.
Appends have an optional field, which earlier releases pass over, and `SetFence` has one from format level 4.
