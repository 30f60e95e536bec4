# Earlier testers' reproductions, run on 0.4.0

> All 189 cases and the upgrade from 0.3.0: every run, and each set-up that had to change

**Problem.** Independent testers left 39 cases against 0.3.0 and 150 against 0.2.0. [The last run](evidence-for-0-4-losses.md) took only the losses and wrong answers, and came before shards, what-ifs and costs.
A checker who wrote none of the product ran them all on `eb3146771`, which is not the release's last commit.

They had five cores of a busy machine. Each is written for four cores of its own, but two to six ran at once, except SC1, ZR1, SL3, SL4 and the last runs of PL2 and SR2.
No control was run. Several cases hold by a refusal, and several depend on timing, so one `held` proves little.

## Results

**No case lost a confirmed drop or gave a wrong answer.** 180 held in their first run. These are the other nine, with every run:

| Case | Runs | Why |
|---|---|---|
| CO1 | Shown | Zones of 3, 1 and 1 stop after a power cut. A [known issue](../../docs/known-issues.md#stalls). Its twin CO1b, which is listed too, held |
| K46 | Shown | Two replicas take no write without the catalog. The changelog now states that |
| RO1, `plain` | Shown | A map that needs 438 of a planner's 512 MiB. The client got a 422 that names the heap, but **one of two planners ended with `OutOfMemoryError`.** A known issue on crowded cores, and three other cases shared them. Not run again, so crowding is not proved |
| PL2 | Shown; held | Under a cover the mean trip was 54.9 km beside other cases, and 26.7 km alone. A plan with no cover has 26.4, and 0.3.0 had 85.3. We read that as a want of time, [wrongly](#again-after-the-last-fixes) |
| ZR1 | Shown; held | The script could not read the lab's new summary. In both runs every batch was saved, with medians of 7 and 5 ms and a worst of 4.8 s |
| K17, K2b, K3 | Broke; held | Outdated set-ups: see below |
| SR2 | Broke; broke; held | Likewise. The second run was only to print the refusal |

| Also | Result |
|---|---|
| `lab/upgrade-from`, from 452109c1 | Level 7 was reached under 5,502 requests, with 2,068 batches, 83 plans and no violation. A plan after an erasure was verified |
| SS1 with `Depot-If-Revision` already in the late request, for nine kinds of change | Held. This is stricter than the listed case, whose late request has no revision and so can do nothing |
| SC1, with 300 stand-ins | All 180 replicas started in 50 s; the first write came at 37 s |
| SL3 | Held, which takes one plan in four tries. **The starved demo's first question was refused** after 10.9 s, and its second answered in 6.0 s |
| SL4 | Writes and plans were back 54 s after the cut, 35 s after the last node served |
| SS2 | With 700,000 batches, the backups' largest allocation was 4.2 MB, against the script's limit of 4.5 |

No `depot up` that the common helper watched took as long as 100 s.

## What was adapted

No verdict's condition changed, but for ZR1's reading of the summary. A second reader went through the whole difference, and found each as strict as is stated here.

| Where | Change | Why it is as strict |
|---|---|---|
| The common HTTP call | After a 428 it sends the request once more to the same node, with the revision named | That is the documented client. A paused node gives no 428, so it holds the same request as before |
| Nodes that are started by hand: four kits, CO1, RE2, RW1, SC1, SS1 | `depot init`, where the script means to found a cluster | Restarts get none, and nor do K6b's unmounted volumes |
| CL7, RV1 | Each load has a name | The same rows are saved, and the same figures checked |
| K17 | 0.3.0 begins the restore, and its node is then upgraded. The abandonment gets `--save-to` | Only that release can leave a partition half restored. The plan must still have ten drops |
| K2b | It waits the whole 90 s for the status to say "it omits", and then goes on | No replica is omitted now. The pause is as long as it could be before, and the faults and the count are the same |
| K3 | A repeated `erase --id` may exit with 1, if it says that later drops are in the area | The later drop must still be there, before and after the restore |
| SR2 | The one drop whose purge merges the files is retracted, not erased | After a purged erasure, no older load can be retracted. The sizes, the disks and the large retraction are the same |
| SC1 | The stand-ins use `GroupId`, and are told the crowd's size and hubs | The script allows that. Real nodes read both from their map |
| ZR1 | It reads the new summary, and needs "0 batches were not" saved | The same limit on the median |

**A wrong guess.** We expected CL10a's set-up to fail again, as in the last run. It held unchanged.

## Again, after the last fixes

All 189, the three stricter cases and the upgrade ran on bb0211f7, whose shipped code is the release's. Eight ran at once on 32 cores, beside the recorder, for 16 minutes. **188 of 193 held, and none lost a drop or gave a wrong answer.**

| Case | Why |
|---|---|
| CO1, K46 | As above |
| SL2, `missing` | With syncs of 1.2 s, one refusal of eight listed all partitions, and said that they "were not pinned in the time that was left". [That is now the rule](../bugs/probes-on-slow-disks.md), which the script is older than |
| PL2 | **Shown,** with a mean of 55.3 km against 26.4; and again by itself on an idle machine, with 54.3. So starved cores are not the cause. It has shown in three runs of four, and the last ended after 4.5 of its 10 s. The plan is true, but weak. It is not traced, and has no test in the check |
| CL10a | Its set-up failed, as it does now and then: the client never made the request that it waits for. Not run again |

| Also, on that code | Result |
|---|---|
| The recorder, seed 951: five nodes in three zones, TLS and S3, 12 faults, 3 purges, a restore, 55 shards | Every promise held, over 8,013 requests and 103 plans |
| Seed 952: three nodes, 11 faults, a restore from files, 62 shards | Held: 7,084 and 78 |
| Seed 953: one node, no faults, every kind of question, 31 shards | Held: 6,779 and 295 |
| The scripts of [the three finds in rules and costs](testing-rules-and-costs-from-outside.md) | Each passes |
| The stored samples of levels 1 to 6 | Open whole, in `StoredSamplesIT` |
| `./depot demo` from a clean clone, and from the release archive in another directory | Verified, in 91 s with the build, and in 25 s |
