# Nobody asked a newcomer that the map had forgotten (no id)

**How it showed.** By reading, and then with real replicas. D has replaced C in Raft, and the move is [called off](called-off-too-late.md), so the map has A, B and C. A, B and D take batches.
Then B is declared lost, and A returns with an old disk. A and C ran on without those batches, though D was up and had them all.

**Cause.** Only nodes on the map [stood in](stand-ins.md) for the lost one.

**Fix.** While a lost node has yet to be replaced, every node is asked for its report before the loss is acted on. One whose own log makes it a member of such a group stands in too (`LostNodes.findUnlisted`).

**Cost.** `admin lost` collects the reports once, which takes 2 s more beside a frozen node, or longer with over 64 nodes. A node with a replica that is not running collects them each second, until the lost node is replaced.
The declaration has an optional field, which earlier versions ignore.

**Tests.** `ForgottenNewcomerTest.theOperatorsCommandFindsIt` and `ForgottenNewcomerTest.soDoesANodeThatLearnsOfTheLossFromTheCatalog`.

## Still open

A newcomer that is down, or has not yet read its disk, is not found: `ForgottenNewcomerTest.oneThatIsDownIsAwaited`. All three of the group's true members are then faulty at once, which is outside the fault model.
To wait for every silent node would stall each declared loss beside an unrelated dead one. The map would have to remember such newcomers, which needs a new format level.

The fix brought in one case. A former member that never saw its removal looks just like such a newcomer. If every present member is lost or emptied, its old log is the most advanced, and the group runs on that where it used to wait:
`ForgottenNewcomerTest.aFormerMemberIsNotTakenForOne`. Every copy of the later batches is gone by then. If any member that still has them is up or merely down, it is awaited as before.
