# A purge goes by area, and one node examines the plans

> N4, TO4, TL1, ST3: what a purge remembers in order to recognise a removed place, and why it ends

**The problem.** A purge exited 0 and left an erased address in four ways, each shown on real processes: in the catalog's log, inside the note on a request (N4); in a plan's question (TO4);
in a plan whose drop was lost before the erasure, which then took nothing (TL1); and in a site that an old planner had kept (ST3). One cause: the purge knew a removed drop only as "the plan says that a drop was here, and none is now".
[An earlier trial](../bugs/purge-and-given-sites.md) had rejected the erased polygons because they withdraw an innocent plan. We now take that as the safe error.

**The choice.** `PlanInspector` has the rule, and [the guide](../../docs/guide/removals.md#purging-the-disks) its table. `PlanPurge` runs it once, on one planner. Then the catalog forgets the questions in its notes, and every replica trims its log.
That replaced the search of the catalog's files for old refusals, the comparison of versions and digests that chose which plans to examine, the examination by each of three holders, and the client's repeated rounds.

## What a partition remembers

An erasure that takes nothing cannot be a `Removal`: every planner would fetch its summaries again, for all partitions. So it goes into `UnpurgedPlaces`, with the retracted rows, and both are forgotten once the plans have been examined.
A log entry seals what a purge reads, so removals that go on beside it are kept for the next. For the rows, these were weighed on paper:

| Option | Cost |
|---|---|
| Nothing: any retraction withdraws every plan with a given place | One retraction costs a cluster with fixed depots its whole archive. Kept only for retractions from before level 5 |
| The batch's bounding box | The same, for a file that covers the country |
| Keep each retraction's run | Exact, but a file for each batch, without limit, for operators who never purge |
| 32-bit fingerprints | At 70,000 rows, 1.6e-5 for each place and partition: one plan in six with 1,000 candidates and 12 partitions |
| **64-bit hashes up to 16,384 rows, then a Bloom filter of 1 MiB** | 2e-9 at 70,000 rows, 5e-4 at 500,000 and 2% at a million. Bounded, and errs on the safe side |

Those rates are computed. A test finds no false match among 200,000 places at 70,000 rows.

## Why it ends

A question that was open at the start may run for an hour, and then publish the address. The purge waits for all such requests. To cancel only those that show a removed place would be quicker, but would also need each search's earlier plan and draft.

A warm start hands a site on. With one client that asks continuously, the next search has begun before the newest plan is examined, so "examine until none is withdrawn" need never end.
The planners are therefore told the removed sites of the withdrawn plans, and start from no plan that has one. Plans asked for after the start are examined only for those sites.
A check at publication that the earlier plan is still listed was rejected: it costs every plan a commit.

## Deleted plans' files

They stayed for 17 plans, because only a count of plans proved that an unlisted body would never be listed. The chain's own clock proves it too: it refuses a cut that is five seconds old, or began under another leader.
`UnlistedBodies` uses that for any body, and the node that deletes a plan also tells its holders.

## How it was shown

On four processes, 16 addresses reached plans or notes in as many ways: as drops, fixed and scored depots, candidates, `from`, an inherited site, a vertex, a refused question, a deleted plan, and questions asked after the removal or still running.
They were then purged beside batches and two clients that asked without pause. Every file was searched for them as text, doubles and floats, through any layers of base64 and gzip: 3 to 18 files had each before, and none afterwards.
That held with two nodes killed during the purge (65 and 71 s), and for plans, erasures and retractions that 0.1.0 had stored (87 s). A second purge withdrew nothing. An idle cluster's purge took 30 s, and [now about half that](purge-time.md).

After the upgrade the purge withdrew 59 plans, against 15 without it. The rows of the old retractions were not known, so every given place counted, and so did the sites of a busy series that had started from them.

## What was not done

[A later decision](what-a-purge-forgets.md) overturned both.

- **A removed batch's hash stays.** Its receipt must answer 200 to the same rows and 409 to others, and anything that can tell those apart lets a one-row batch be guessed. The hash is also a term of every later version's digest.
- **Given places in a polygon that has drops again** still count, at every purge. Nothing that may be kept tells a real depot there from the erased address.

## A site whose origin is gone

A later plan's site in a polygon that has drops again does not count. If it came from an erased address in `--from`, it is caught through the plan that was given it. But that plan may have been deleted,
or withdrawn by a purge whose node then died. On real processes, the address was in three plans after a purge that exited 0. A retraction too large for a precise filter had the same gap.

Now every site of a plan counts as given if this purge has not examined the plan that it started from. The cost falls on a series whose older plans expire: each purge takes its oldest plan, if that has a site in such a polygon,
and the later ones that have not moved the site. A mark on each plan that descends from `--from` would spare those, but stored plans have none.

The test of a busy series had passed without reaching the rule for later heirs, since its sample plans lost their `movement` when they were published. They keep it now.
