# A drain that was called off left two members

> SU1

**Who found it.** An independent tester, on the wire between real processes.

**How it showed.** D was replacing C, and `activate` called that off while the entry that removed C was late. The members went from {L, F, C, D} to {L, F, D}, and then to {L, F}. That led to [a loss](former-list-runs-again.md).

**Cause.** `ConfigurationChange` chose its next step during the joint change. It found C in the old list, took it for present, and removed D from the new one. Ratis took that step if the first change had ended meanwhile.

**Fix.** No step is chosen during a joint change, and no removal leaves fewer members than the target has. The second rule also holds where the catalog drops a member and moves at once.

**Cost.** None.

**Test.** `FormerListTest.aMoveThatIsCalledOffNeverAimsAtAListOfTwo`.
