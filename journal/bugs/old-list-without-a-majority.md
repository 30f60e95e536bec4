# The old list of members had no majority left

> A leaver stops once it sees its removal, so only a catalog that has switched still needs the old list

**Problem.** `ConfigurationChangeTest.threeOfFourElectALeaderThoughOnlyTheLeaverHasItsRemoval` stalled for good in 4 runs of 41. Four members shrink to three, and the leader dies.
Its successor's first entry lists three, and the leaver stops when it gets that entry. If its reply is lost, or the term ends, [the old list](../../design/recovery.md#three-disks) still needs three of four, and two run.

| Option | |
|---|---|
| The leaver runs on for a while | Ratis asks it for no vote in a later term |
| Its stopped log counts as its vote | It may since have copied an older leader's log. Reasoned, not modelled |
| Ratis keeps the joint list at an election | That replaces a private class, and the model's rule |
| **Apply the rule only where a start relies on it** | Built |

A partition's start that misses a member relies on the witness, and a group that has not switched misses nobody. That leaves a catalog that has switched, which a cluster of three or four nodes no longer does.
A candidate must know whether any member has switched. So a leader switches before it begins a change, and never during one. The condition is in the catalog's own log, and stays true.

The test then passed 48 runs of 48. The model, with the same rules, found no violation in 40,000 random schedules and 20,000 near its recorded ones, and still finds the loss without the rule.

A switched catalog still stalled so, on its way from four members to three. [Its leaver now votes](leaver-of-four.md).
