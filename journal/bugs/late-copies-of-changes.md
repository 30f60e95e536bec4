# A node that woke carried out an old request

> CL2, RO2, LE4, CL9, LE8, L8, CL5, LE8b, LO1, SS1

**Found by** independent testers of the clients, of road maps and of earlier leads.

**How it showed.** A request waited in a paused node while its client finished through another. When the node woke, it moved a road map's name back or deleted the new map, accepted a later loss,
declared an activated node lost, reopened a closed load, or published a refused question as `latest`.

**Cause.** These requests had neither an id nor a condition from their client. A refused key was tried afresh, whoever sent it.

**Fix.** They name [a revision](../decisions/late-requests.md), and our clients always send it. With it, a question's refusal is final.

**Cost.** One more round trip for most such changes, but none for a question, or for opening a load that is not closed. Loads count their reopenings, and the table of road maps has a conditional entry, at level 6.
A node's state waits up to 2 s more when the catalog is down. The Java client sends a plain batch twice to retract it.

**Test.** `LateRequestsIT`; `RecordedCutsTest.aLateCopyOfAnAcceptanceAcceptsNoLaterLoss`; `PlanJobRunnerTest.aFinalRefusalStandsThoughItsLookUpFails`; `RoadMapStorageTest`; `test_repeats.py`.
