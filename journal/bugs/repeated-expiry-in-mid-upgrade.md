# In mid-upgrade, an expiry that had taken drops was told that nothing was changed

> Found by the recorder

**How it showed.** An independent tester recorded a rolling upgrade from 0.3.0. An old node expired 1,184 drops, and its reply was lost. The retry reached an upgraded node, and got 409, "nothing was changed".
The checker believed that, and so found every later plan and export short of those drops. An expiry that had been acknowledged before the upgrade got the same 409.

**Cause.** [The refusal of expiries below level 7](removals-in-mid-upgrade.md) came before any look at the partition.

**Fix.** It applies only to a month that the partition has not expired. If the partition cannot say, the answer is 503.

**What stays.** A copy that an old node still holds may be applied after such a 409, as 0.3.0 would apply it.

**Test.** `PartitionHostTest.anExpiryThatWasMadeKeepsItsAnswerInMidUpgrade`.
