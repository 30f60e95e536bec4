# Suspected stalls

> no id; KL21

| Suspicion | Outcome |
|---|---|
| `RestartGate.awaitedAfterLeaving` may wait for a dead node for ever | Shown and mended: see below |
| KL21 may have a fix after all | None that keeps a majority available: see below |
| The schedules behind RA2, RA3, RA4, RA6, RA8 and RA9 may be missing from the fault suite | They were. `StuckMoveSchedules` has [all six](../../lab/fault-suite.md#the-faults). `unreachable-newcomer` also requires that the status names the stuck move |
| The eight tries of `ReplicationTest.followersThatBothMissTheLeaderReplaceItByAgreement` may hide a defect | None was seen. It now holds Ratis's own timeouts, so that only an agreement can elect, and tries once |
| `RepairFaultsTest.whatARepairReplacesIsKeptUntilEveryMemberRuns` slept for 12 s, and may have checked nothing | It now waits until the replica has asked its peers twice |

## A replica that had left waited for a dead node

**How it showed.** A member's disk said that it had left its group, as an old copy may. Its node's map still named a dead former member. The replica waited for that one for as long as the process lived,
and its leader took it for recovering, so the group stayed at two copies.

**Cause.** Such a replica asks all the members that it was told of, since the log that lists it may be an old disk's. It did so even when that was impossible.

**Fix.** It does not if all the voters that have answered are running, since an old disk runs only once it has caught up; nor if the catalog's fence names these voters.
If one of them is waiting too, the dead node may be all that knows better, and the replica still waits.

**Cost.** None.

**Tests.** `UnhostedGroupTest.aMemberWhoseDiskSaysThatItHadLeftDoesNotWaitForADeadFormerMember`, `RestartGateTest.aReplicaThatHadLeftWaitsForAFormerMemberOnlyIfTheLogMayBeAnOldDisks`.

## A restart beside a dead node on fewer than five machines

C is dead, A restarts, and B runs. A may start only if B can show that A and C have committed nothing alone. The two could arrange that with no third party: A promises to ignore C, B records the promise, and it ends only with B's consent.
So the old argument, that only the catalog can record a fence, said too much.

But then suppose that B dies and C returns. A and C are a sound majority, and could commit nothing until B came back. If A might end the promise alone, B would later vouch for an old disk of A's, and lose what the two had committed.
A lease does not help, since B cannot tell whether A was down when it ran out, or only cut off. So one of the two stalls must remain. We keep the one that an operator can avoid, by not restarting a node while another is down.
