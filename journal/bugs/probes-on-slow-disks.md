# With slow syncs, the planners' probes used up the disks

> SL2

**Found** by an independent tester of busy machines. At 0.6 s for a sync, a sound planner was taken for cut off in 4 runs of 4, and 5 plans of 21 were refused, with up to 14 syncs for each replica.
At 1.2 s, refusals listed up to 11 of 12 live partitions as `missing`.

**Cause.** A pin is a synced entry, and a slow pin made `CutOffDetector` send up to five more. Chance then decided whose pin came late. Whatever was not pinned in 1.8 s counted as unavailable,
and any attempt that the deadline cut short blamed the search.

**Fix.** A replica answers a probe from memory if it has a leader, and that and most replicas answer pings. Only otherwise does it pin, since a partition with no leader may still be readable. The messages are unchanged.
A refusal does not list a partition that has just answered a probe. One that lists none names the three phases that took longest (`PhaseTimes`).

**Measured** with the tester's script, beside a load average of about 100 on 32 cores. At 0.6 s all 8 plans came, in 5.5 to 6.2 s, with two syncs for each replica. At 1.2 s all 8 were refused, and none listed a partition.

**Cost.** A partition whose leader answers, but whose disks never finish a sync, is no longer listed in a refusal's `missing`; `detail` names it. Each partial plan waits its five seconds for it, and not only the first.

**Undone in part.** That cost broke the promise that a refusal lists what is missing. A partition that was waited for and not pinned is listed again, and the probes only choose the wording.
One whose pin the deadline cut short was at first left out, lest the last attempt of any late question name every partition. It is listed now: every pin gets at least a second, however late it begins, and `detail` still says where the time went.

**Not built.** Pins that wait for one sync could share an entry. At 1.2 s the commits of a plan would still outlast its cut's five seconds.

**Tests.** `SlowPinsTest`, `FailingDropsTest.aRefusalListsThePartitionThatIsDownAndTheOneThatNeverPins`, `FailingDropsTest.aRefusalNamesTheStepThatWasSlow`.
