# The witness vouched for a replica that was behind

> A former member lowered the mark of a group that ran on, and a replaced process passed for its successor

[The witness](../../design/recovery.md#the-witness) knows a member only by its name and the end of its log. Three faults lay where the model does not reach: declared losses, and two processes under one name.
Each was found by reading, and then reproduced. None was released.

| Fault | Repair | Test |
|---|---|---|
| A member is cut off and replaced. Its two old peers are later declared lost. It lowered the mark to its own log, and then read without the successors' batches | It also asks every node that the catalog has for the group. If one is ahead, it starts again | `WitnessTest.aFormerMemberGivesUpNothingThatItsSuccessorsHave` |
| Before the adoption the witness vouches for nobody. So two sound members beside a lost one gave up entries at every check, and each time raised the witness's term | Only a member that is omitted, or short of the mark, gives up | `WitnessTest.twoThatAreLevelGiveUpNothingThoughTheThirdIsLostBeforeTheAdoption` |
| A second process acknowledges under a member's name, so no mark is needed. The first learnt of it from the record, but finished its reading | A reading counts only if the process's start is still its own afterwards | `TwoProcessesTest.theWitnessDoesNotVouchForTheEarlierProcess` |

The list of nodes is confirmed by the catalog. The replica's own copy of the map's list would not do: a node that wakes may see the losses before that copy is renewed.
