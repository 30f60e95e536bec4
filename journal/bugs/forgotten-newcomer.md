# Nobody asked a newcomer that the map had forgotten (no id)

> no id

**How it showed.** By reading, and then with real replicas. D has replaced C in Raft, and the move is [called off](called-off-too-late.md), so the map has A, B and C. A, B and D take batches.
Then B is declared lost, and A returns with an old disk. A and C ran on without those batches, though D was up and had them all.

**Cause.** Only nodes on the map [stood in](stand-ins.md) for the lost one.

**Fix.** While a lost node has yet to be replaced, every node is asked for its report before the loss is acted on. One whose own log makes it a member of such a group stands in too (`LostNodes.findUnlisted`).

**Cost.** `admin lost` collects the reports once, which takes 2 s more beside a frozen node, or longer with over 64 nodes. A node with a replica that is not running collects them each second, until the lost node is replaced.
The declaration has an optional field, which earlier versions ignore.

**Tests.** `ForgottenNewcomerTest.theOperatorsCommandFindsIt` and `ForgottenNewcomerTest.soDoesANodeThatLearnsOfTheLossFromTheCatalog`.

## A newcomer that is down

**How it showed.** A reading of that fix found it, and it stayed on the list of known bugs. A newcomer that was down, or had not yet read its disk, gave no report of the group, and the old disk ran.

**Fix.** Any node may be such a newcomer unless it reports that it has no replica of the group. A report says whether its node has started its replicas yet. A start that skips the lost node waits for all the others (`RestartGate.awaitedAmong`).
It need not if a majority of the members run, or a fence records them, or the group has not been founded. So an unrelated dead node stops neither a repair nor a restart beside a fence.
The map could have remembered its newcomers instead, at a new format level, but not those of earlier moves.

**Cost.** Where a group has no running majority and no fence, as after a power cut, `admin lost` releases it only once every other data node has been started or declared lost too. For the catalog, that is every node. The status names them.
A report has one more optional field, which earlier releases ignore. One that is declared lost too takes with it what only it and the first held.

**What no rule can do.** If every node that is left has a map from before the newcomer joined the *cluster*, nothing shows that it exists. That is the risk of an old disk which the command states. `ForgottenNewcomerTest.oneThatNoMapKnowsOfIsAwaited` is expected to fail.

**Tests.** In `ForgottenNewcomerTest`: `oneThatIsDownIsAwaited`, `soIsOneThatHasYetToStartItsReplicas`, `oneThatIsDeclaredLostTooIsNot`, `norIsANodeThatReportsNoReplica`. Also `RestartGateTest.anUnlistedNodeIsAwaitedOnlyIfTheLogMayBeAnOldDisks`.

## More nodes than a start would ask

**How it showed.** A reading of that fix by a tester found it, and a test with real replicas showed it. If over 61 nodes were down at the command, as a zone of a large cluster may be, the group went on waiting for the rest after they had all been started.

**Cause.** One round of questions went to at most 64 nodes, and these counted towards that limit even once they had answered.

**Fix.** Only members, and those that answers name, count towards it. The others are still asked 16 at a time.

**Cost.** Such a start may call every node that was down.

**Test.** `ManyUnlistedNodesTest.aStartHearsFromEveryNodeThatItAwaits`.

## A former member's copy

**How it showed.** The first fix brought it in, as a reading of that fix found. A former member that never saw its removal looks just like such a newcomer. If every present member was lost or emptied, the group ran on its old log, where it used to wait.

**Fix.** Nodes that the map does not list are asked only once a log has been found without them. They can then add to what the members hold, but never stand for the group alone.

**Cost.** The mirror case waits as well: a true newcomer has the only copy, and the recorded members are all lost or emptied. The answers are the same, so [an operator must choose](../../docs/operate/failures.md#lost-for-good) that copy.

**Tests.** `ForgottenNewcomerTest.aFormerMemberIsNotTakenForOne`, `ForgottenNewcomerTest.theOnlyCopyIsUsedOnceItIsPutOnAMembersDisk`.
