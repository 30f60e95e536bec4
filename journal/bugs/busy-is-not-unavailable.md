# A busy cluster was called unavailable

> A leader that is too busy to report is no outage; but most of the outages were real (AP1)

**How it showed.** During the backfill on [500 one-core machines](../decisions/the-full-run.md), and again on 30, the status took 11 to 13 s and said `unavailable` while batches were being saved.
A group counted as led only if its leader's own report, the latest of that node, said so. We found the causes by reading; the reports of those runs were not kept.

| Cause | Now |
|---|---|
| The leader's node answered in neither 1 s nor 3 s. Its followers named it, which only earned it the second wait | A follower of the latest term that names a leader with no report, or with one of an earlier term, shows that there may be one |
| A recount replaces a node's whole report. With about ten takeovers a second among 1,514 groups, it met new elections, and there was no time for another | A group that was led at any moment of the survey, by its leader's word or that of a running majority, is not leaderless |
| All of a group's replicas may be that busy | From 50 nodes, it may be led if other groups still hear most of them in Raft |

Such a group is `degraded`, has no `leader`, takes its drops from its furthest replica, and its problem reads "may have a leader, but none answered in time". The states are fixed, so there is no `unknown`.
A group that shows no leader in its first reports and in every recount is `unavailable`, as before.

**The other side.** A follower names a dead leader until its election timeout. So a lone follower is now asked again, for up to two seconds, and only its last word counts.
If that timeout is longer, or all replicas of a large cluster's group have stopped within the last three seconds, an outage is first shown as `degraded`.

## Our wrong guess: that the status was wrong

During a backfill on 30 machines, 29 of 39 readings said `unavailable`. With the first version of this change 16 of 35 still did, and those that we looked into mostly truly. Batches were being saved, but not by every shard.
A takeover or a handover chooses a follower by its log. That one can be 40 to 65 large batches behind in *applying*, and a leader serves nothing until it has applied its log.
One shard had no working leader for over 60 s after a handover from a slow disk: its replicas' versions went from 343, 301 and 343 to 343, 327 and 343. How many of the full run's readings were true, we do not know.

**The stall is open, as AP1.** To choose better, the answers to heartbeats and to a takeover's poll would need the applied index, which is a change of protocol.
`StalledGroupsTest.aFollowerThatIsBehindInApplyingDoesNotTakeTheLead` expects it.

Our first version also hid such a stall in two readings of three. As far as we can tell, the new leader answered only the second wait, and its followers' earlier word still counted. Once the leader that they name has answered and does not lead, their word is now withdrawn. That has not run on the machines.

## What we tried and dropped


- *The third rule for every cluster.* A node with the only copy, killed a moment ago, is still heard by the catalog. The map's test reloads the page at that moment, and would have shown no outage. Among a few nodes, a stop is the likelier cause.
- *Naming the silent leader in `leader`.* Procedures wait for that field, and `openLoadsUnknown` trusts it to mean that the log has been applied.
- *Waiting longer, or asking the named leader again.* The status is already near its 12 s, and a paused leader would cost 2 s more.

**Not mended:** the time. It is the waits for the silent nodes, 1 + 3 + 2 s, and then the search for losses, which waits for every leader. Those nodes are still listed as `unreachable`, and their copies as missing.

**Tests.** `BusyStatusTest`. Six of its cases fail without the change, and the seventh is for the late answer.
