# On busy cores a cluster that had recovered stayed degraded, and a replica copied twice

> K65, WG3

**Found by.** `FaultsIT` on eight cores, beside a load average of 100 to 400 on 32, and a developer who logged each of its polls.

**How it showed.** The cluster was not `healthy` for most of the 60 s after the faults, or for all of them.

- In three rounds of two runs, the last problem, after 22 to 30 s, was "1 copies of plans are missing".
- In one run, a replica copied from its leader for 15 s, started, stopped at once, and copied for another 20 s. It had caught up after 70 s.

**Cause.** Since [a plan is listed only on nodes that have it](ready-without-a-plan.md), its third copy is listed by a commit of its own if it takes over 50 ms. On busy cores it mostly does, so under traffic some plan always lacked one.

A source keeps its log for 5 s after a copy's last call, and a leader keeps it for a follower that answers appends. A replica that took longer than that to open its files did neither.
The logs of the failed run do not say why its replica stopped, so this cause is inferred; a test shows the gap.

**Fix.** The status gives the plans that it first saw two seconds for their last copy, as it does a follower, and leaves out later ones. `healthy` still means three listed and checked copies of every plan that there was when it was asked.

For 30 s after it has served a copy, a leader keeps its log for a member that shows that it is starting. A trim that is requested, as by a purge, does not wait for such a member.
At first that had no limit of time, and an independent tester of the fix tried it with a member that waited for the catalog: its leader could keep up to 64 checkpoints, with every file that they held.

**Cost.** A status takes up to 2 s longer, and up to five more commits, while a new plan has too few holders. Old checkpoints can stay 30 s longer.

**Tests.** `PlanRepairTest.aCountAwaitsTheLastCopyOfANewPlanAndLeavesOutLaterPlans`, `SlowCopyTest.theLeaderKeepsItsLogWhileAMemberIsSlowToStartUnlessAskedToTrim`, `SlowCopyTest.butNotForLongAfterACopy` and `FaultsIT`.

## Every run since

Each had eight cores, which builds and other tests shared, on a machine of 32 with a load average of 100 to 400. The suite logged its polls, and the later runs had a few more log lines in the nodes.

| Code | What ran | Result |
|---|---|---|
| Before both fixes | The main trial | Passed; the worst recovery took 35.6 s |
| With the status's fix | The main trial, twice | **Failed** at 71 s, with the replica that copied twice; then passed |
| With both, the second without its limit of time | All of `FaultsIT`, and the main trial twice | Passed twice; then **failed** |
| With both as they are | The main trial, five times | Passed; the replicas had caught up after 27.6 s at worst |

In the second failure two builds, two loops of tests and other clusters had the same cores. One round took 66 s: its writes took 26 s, and an emptied node then fetched about four plans a second. The run ended on [a race in the suite](trap-before-the-drains-reply.md).

**Still open.** Recovery needs processor time, and the 60 s do not stretch with the lack of it. The lab's case `K65` starts three nodes on one core beside 30 busy processes, and is expected to fail.
