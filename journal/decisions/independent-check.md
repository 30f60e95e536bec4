# An independent check

> The same, for a check written from the documents alone

**Problem.** Those who wrote the code also wrote its tests, and would read a promise the same wrong way in both. So
`independent-check/` was written from the documents and a running cluster, without reading the code or its tests.
[Its README](../../independent-check/README.md) lists what it checks, and what it does not.

## The runs

Five or six nodes and eight partitions, with `--cuts`, on 16 cores of a busy 32-core machine whose load average was 30 to 105.

| Seed | Commit | Space | Faults | Batches | Drops | Plans (partial) | Certificates proved, unproved | Slowest recovery | Breaches |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 5716080 | `geo` | 18 | 3,594 | 3.2M | 236 (0) | 229, 3 | 9.8 s | Finding 1 |
| 2 | cc9bf9c | 3-D | 17 | 3,195 | 4.0M | 255 (7) | 251, 0 | 21.4 s | Finding 1 |
| 3 | 8699cc3 | `geo`, `--awkward` | 7 | 1,983 | 1.9M | 162 (6) | 129, 29 | 22.2 s | Finding 1 |
| 4 | 49e259f | 2-D, `--awkward` | 7 | 1,971 | 2.0M | 162 (4) | 129, 29 | 21.4 s | The check's own, below |
| 5 | 3fb6035 | 4-D | 3 | 554 | 0.6M | 57 (21) | 52, 1 | 18.4 s | None |
| 6 | 3fb6035 | `geo` | 6 | 1,343 | 0.9M | 111 (0) | 102, 5 | 8.4 s | Finding 4 |

**In 58 faults and 983 recomputed plans there was no wrong figure, no lost or doubled batch and no read that went back.**
Four plans of each run have a bound of 0, and need no certificate. For the 67 unproved, the search for a heavy ball ran out of
work and had found none. Seeds 3, 5 and 6 chose among some faults only; every kind ran at least once. Seeds 1 and 4 tried the
commands, and 3 to 6 destroyed a partition. All 32 forgeries were caught on the records of seeds 1, 3, 4 and 5.

`shapes` ran 299 cases over files, the last 150 with fixed depots and candidates among them, and found nothing.

## Findings

1. **A plan's 503 could lack `missing`**, from a node that was starting or could not reach the catalog: 85 times in seeds 1 to 3,
   and never since.
2. **The documents disagreed on a 429.** OpenAPI said that the batch might be saved, and `api.md` that it was not. Corrected.
3. **While a partition was down, every partial plan took 7 s**, whatever its `seconds`, and others got a 429 from planners full of
   waiting requests. `api.md` now states a wait of 5 s for each planner's first; in seed 5 the later ones took at most about 3 s.
4. **A planner that is stopped gracefully fails its requests.** After a SIGTERM, as in an upgrade, they end in a 500 with
   `"state": "refused"` and a `RejectedExecutionException`, where a killed planner's are taken over. One request that was
   reported as refused had its plan published all the same. At 3fb6035, `run --seed 6 --seconds 45 --faults stop_planner` showed it.
   Fixed in 17a318d; see the repeat below.

## Time limits

These say little at such a load average. Recovery never came near 60 s. After a planner's pause, plans were 3.7, 4.6 and 7.6 s late, where
3.5 s is promised. Five refusals came 13.8 to 17.2 s after their `seconds`, where 10 s is. Two plans arrived 5.7 and 8.6 s after their
cut; a client cannot see when they were ready to publish.

## Repeated after the last fixes

The check was unchanged, and each seed was run once, on 16 cores of the same machine. The two commits have the same code.

| Seed | Commit | Space | Faults | Batches | Drops | Plans (partial) | Certificates proved, unproved | Slowest recovery | Breaches |
|---|---|---|---|---|---|---|---|---|---|
| 6 | f90d73f | `geo` | 9 | 1,436 | 0.7M | 104 (0) | 97, 3 | 3.5 s | None |
| 7 | f90d73f | 3-D | 20 | 4,252 | 3.4M | 378 (17) | 360, 14 | 6.3 s | None |
| 8 | d2060d6 | `geo` | 24 | 4,823 | 3.9M | 369 (5) | 347, 18 | 6.6 s | None |

Seed 6 only stopped planners, with `--no-commands` and without `--cuts`, and finding 4 did not show. Seeds 7 and 8 were full runs with
`--cuts`, at load averages of 12 to 46 and 5 to 16. All 32 forgeries were caught on each record.

Time limits were still missed. In seeds 7 and 8, 30 and 27 plans were over 3.5 s late, the worst by 17.9 s. Each overlapped a
fault, and none a planner's fault alone, so T2 allows them; but four that met a paused planner and one more fault were 8.4 to 10 s late.
In seed 7 one refusal, which spanned three faults in a row, came **22.2 s** after its `seconds`, where 10 s is promised. We did not trace these.

## Extended, and on separate machines

The promises were listed afresh, and the check grew by what it lacked: the other questions, the recognition of repeated files, `ingest` and `backup` under faults, `restore`,
the nightly plan, rolling restarts, tokens and TLS. The old clients and the order of faults keep their seeds; the cluster has a ninth partition.
This time the checker did read code, to trace and fix the findings and to review the fault tests.

| Seed | Commit | Where | Run | Faults | Batches | Plans (partial) | Certificates proved, unproved | Slowest recovery | Late plans, worst | Breaches |
|---|---|---|---|---|---|---|---|---|---|---|
| 101 | 6230bd9 | shared | `geo`, cuts, TLS | 5 | 2,899 | 286 (4) | 247, 9 | 19.6 s | 33, 22.8 s | Finding 5 |
| 102 | 318d58a | shared | 3-D, cuts | 21 | 7,017 | 777 (11) | 721, 6 | 12.9 s | 39, 18.0 s | Finding 5 |
| 103 | 0e45bd4 | shared | awkward `geo`, TLS | 7 | 3,738 | 461 (5) | 414, 20 | **146 s** | 51, 13.6 s | Finding 6 |
| 111 | 96e7a83 | shared | `geo`, cuts | 31 | 7,320 | 759 (18) | 696, 4 | 26.6 s | 97, 14.5 s | None |
| 112 | 96e7a83 | shared | 3-D, cuts, TLS | 21 | 5,495 | 779 (33) | 709, 1 | 24.8 s | 76, 12.8 s | None |
| 121 | 96e7a83 | **8 machines** | `geo`, TLS | 17 | 9,547 | 1,097 (17) | 945, 61 | | 42, 35.8 s | Finding 7 |
| 113 | 2d1703f | shared | `geo`, cuts, TLS | 20 | 5,399 | 838 (13) | 765, 7 | 19.1 s | 42, 14.2 s | Finding 7 |
| 131 | 2d1703f | own | 4-D, cuts | 19 | 6,290 | 630 (26) | 526, 44 | 12.9 s | 50, 17.0 s | None |
| 132 | 2d1703f | own | awkward 2-D, TLS | 17 | 6,144 | 716 (11) | 593, 68 | 16.9 s | 40, 11.8 s | None |
| 122 | 2d1703f | **8 machines** | `geo`, TLS | 9 | 3,364 | 198 (3) | 177, 2 | | 32, 10.5 s | Finding 7 |
| 141 | 7a24e97 | own | `geo`, cuts, TLS | 9 | 4,031 | 434 (6) | 382, 17 | 13.4 s | 34, 10.7 s | None |
| 142 | 7a24e97 | own | `geo`, TLS, restarts only | 12 | 2,213 | 157 (5) | 138, 0 | 16.8 s | 23, 13.3 s | None |
| 151 | 7a24e97 | **8 machines** | `geo`, TLS | 6 | 2,400 | 223 (0) | 196, 14 | | 15, 10.8 s | None |
| 151 | 7a24e97 | 20 cores | `geo`, TLS | 9 | 4,481 | 510 (1) | 438, 33 | 8.1 s | 18 | None |

**In 188 faults, 63,457 batches and 7,132 recomputed plans there was no wrong figure, no lost or doubled batch and no read that went back.**
*Shared* is 7 to 14 cores of a busy 32-core machine, at load averages of 18 to 350; *own* is a machine of 8 cores. From seed 111 on, every forgery
was caught on every record (79 to 87 of them). After 96e7a83 the program changed twice: three lines of a follower's timeout, and finding 7.
The last commit had the last four runs, of which one was on separate machines. The totals here leave out the two of seed 151.

The eight machines had two cores each and 12 partitions, and the clients a ninth. Between them the first two runs there had seven power cuts of all eight at once (two with a disk
emptied, one with slow disks), four of single machines, five network cuts, five pauses, a spell of 8% loss, and two machines destroyed and replaced. The nightly
plan fell due among the faults, and was published once. In those two runs the cluster had recovered within 4.3 s of the traffic's end.

5. **`restore` exited with 2, as for bad input, when a partition had no leader.** It now exits with 1.
6. **A request was reported as refused, and its plan was published seven seconds later.** Every node that is asked about a request follows it. As
   planners died, two such nodes evidently gave it to two planners; one refused and one went on, and nothing chose between them. A planner that missed a `DELETE`
   could do likewise. Now the catalog closes a request to plans before a refusal or a withdrawal is reported, and the first to close it wins (96e7a83).
   A plain `POST` has no record in the catalog, so a plan can still follow its 5xx; `api.md` says so.
7. **A node that was starting answered 401 for the map's page,** which needs no token, because the route came later. Fixed in 7a24e97.
8. The documents did not say that a score takes no `fixed`, or that the night's request is a 404 until it is published.

**Late, not wrong.** A late plan is one over 3.5 s past its `seconds`. Most overlapped a fault, but 35 in the first ten runs met none that the record shows, and were up to 12.1 s late;
we did not trace them. Refusals came up to 25.1 s after their `seconds`, where 10 s is promised. The 35.8 s, and two refusals of 34 and 47 s in seed 122, are from the separate machines, where a client may wait
on one that is paused or destroyed. The 146 s was at a load average of 911, while the check's own mistake below filled the memory.

**The fault suite** was run beside it, with no violation:

| Commit | Seeds | Where | Faults | Plans | Slowest recovery |
|---|---|---|---|---|---|
| 2d1703f | 9100, 9101 | 7 shared cores | 179 | 565 | 16.9 s |
| 2d1703f | 8110, 8111, 8120, 8121 | own | 358 | 1,349 | 20.1 s |
| 2d1703f | `lab/run traffic`, 123 | 8 machines, during seed 122 | 9 | 277 | 8.8 s |
| 96e7a83 | 7100, 7101, 1799088539, 1799091079 | own | 343 | 1,233 | 21.2 s |
| 2d1703f | 1799091080 | 6 shared cores | 81 | 402 | 10.7 s |

The last two rows are seeds that had missed the 60 s rule, or had no clean trial, on starved cores. Each was run once more, on later code. That fits starvation as the cause,
and does not show that a starved cluster recovers in time. `lab/run sabotage --seed 211` found all seven planted bugs at 2d1703f, once one of them had been
made to fit a renamed method.

## One tool, and the faults behind the known bugs

The check had found none of the ways to lose data that readings of the code later did. It only cut links, and had no removals, wrong clocks or hostile callers. It now has [twelve scenarios](../../independent-check/README.md#scenarios)
under one command, with a second recorder for removals, and [a numbered list of the promises](../../independent-check/promises.md). A late recovery, refusal or reply is now a breach.

Every run follows, on five cores that a second cluster or a build mostly shared. "Trial" is 80a66a99 with the first, trial fixes of replication. The runs on 80a66a99 show that the check finds what is known.

| Scenario | Code | Seed | Batches | Plans | Result |
|---|---|---|---|---|---|
| `mixed`, before it joined the tool | 80a66a99 | 101 | 1,377 | 106 | Held |
| `stalls` | 80a66a99 | 201 | 1,500 | 115 | **A batch lost (RA1),** at the first try of the worst order |
| `seeds` | 80a66a99 | 203 | 235 | 15 | **A second cluster, and every batch lost (RA7)** |
| `hostile` | 80a66a99 | 201 | 618 | 58 | **ST1, ST12, SE2, SE3, SE10, KL5,** and a purge that did not end beside a dead node |
| `clocks` | 80a66a99 | 201 | 1,188 | 82 | Held: with a retention of 90 days, no expiry ran in time. The scenario now has 400 s, and a fixed order of wrong clocks |
| `clocks` | 80a66a99 | 206 | 1,064 | 66 | **Named plans deleted (RQ1)** |
| `moves` | 80a66a99 | 204 | 1,744 | 72 | **A move that did not end,** probably RA2 |
| `removals` | 80a66a99 | 204 | 829 | 28 | **PC7** |
| `crowded` | 80a66a99 | 203 | 1,364 | 7 | **TR1, RQ13** |
| `secured` | 80a66a99 | 205 | 968 | 152 | Held. Its random callers missed SE7, so it now tries every token on every route too |
| `procedures` | 80a66a99 | 206 | 12,573 | 1,200 | No breach, with recoveries of up to 55 s. Stopped during the forgeries |
| `upgrade` | 80a66a99 to 10192de1 | 202 | 2,016 | 126 | Held, from level 2 to 3 |
| `stalls` | Trial | 207 | 763 | 49 | Nothing lost, but no round reached the worst order, so it now waits longer for that. **PC1, and a recovery of 70 s (KN1):** a restarted follower of the catalog took 22 s to apply 737 entries |
| `seeds` | Trial | 207 | | | Stopped before its fault, to free the cores |
| `moves` | Trial | 208 | 1,706 | 47 | Held |
| `stalls` | Trial | 209 | 467 | 46 | Held. Two of four rounds reached the worst order |
| `hostile` | a0726b4f | 210 | 640 | 38 | **[IC1](../bugs/refused-twice.md), which is new. A purge did not end in 40 s,** though PC7 is mended: it waited for earlier checkpoints, and took 22 s at rest |
| `upgrade --nodes 3 --seconds 1` | 80a66a99 to a0726b4f | 210 | 1,188 | 72 | Nothing lost. **IC1** |
| `removals` | a0726b4f | 212 | 928 | 27 | **PC3 and PC5,** which were not yet mended. **Again a purge did not end in 40 s** |
| `secured --seconds 1 --no-commands` | a0726b4f | 213 | 245 | 30 | Held, with every token on every route. It was too short for a fault |

`zones` has not run, nor has `mixed` since it joined the tool.

The fault suite's new round, `lab/run faults --one --seed 7 --rounds stalled-links`, ran twice on 10192de1, which has RA1. It first released the append before the second candidate stood, and found nothing in six turns.
With that timing corrected it **lost a batch in its first turn** (`SAVED_ONCE`).

## On the merged fixes

Every run follows, one cluster at a time on six cores of a busy 32-core machine, at load averages of 20 to 180. The checker's own code was that of the commit, but for the two corrections below.

| Scenario | Code | Seed | Batches | Plans | Slowest recovery | Result |
|---|---|---|---|---|---|---|
| `stalls` | 73fb36ae | 301 | 754 | 62 | 6 s | **IC1.** Nothing lost; three of six rounds reached RA1's order |
| `seeds` | 73fb36ae | 301 | 418 | 23 | 4 s | **IC1,** twice. Nothing lost, and no second cluster |
| `upgrade` | 80a66a99 to 73fb36ae | 301 | 1,225 | 81 | 23 s | Held, from level 2 to 3. One purge exited with 1 among the faults, as it may |
| `removals` | 73fb36ae | 301 | 913 | 41 | | **IC1.** All four purges ended, in 21 to 26 s |
| `moves` | 73fb36ae | 301 | 1,989 | 87 | 8 s | **IC1,** three times. All four moves were interrupted while under way |
| `lab/run faults --one --rounds stalled-links` | 73fb36ae | 301 | 2,909 | 144 | 2.4 s | No violation in nine faults |
| `clocks` | 73fb36ae | 301 | | | | Stopped while its cluster was being founded, to run on later code |
| `clocks` | 39d66a95 | 302 | 1,423 | 92 | 5 s | Held, with all five wrong clocks |
| `hostile` | 39d66a95 | 302 | 592 | 36 | under 1 s | Held |

Each of the seven breaches had [IC1](../bugs/refused-twice.md)'s sequence: 202, 422, a plain `POST` with 422, and then 404. It is mended in 39d66a95, where that sequence, sent by a script to one node, ends in 422. The two runs there did not happen to send it.
`crowded`, `mixed`, `zones`, `secured` and `procedures` have not run on the merged fixes.

**The purge that did not end** waited for any earlier checkpoint, even one that was taken after the drops had gone. So every later checkpoint made a replica unpurged again for ten seconds. That was mended in 73fb36ae.

**The slow catalog** of `stalls`, seed 207, did not show again, and its cause is not known. Its log had every entry at once, and it applied 35 to 50 a second. The times first given for its checkpoints were those at which
its log was trimmed, ten seconds later. Reads go through the catalog's log, and a follower computes and encodes each reply, so a cold JVM on starved cores may be enough. That was not measured.

**A second reader** compared the changed checks with those of 80a66a99, and found two that had become weaker. Both were corrected:

- `procedures`, which `run` with no scenario means, had 120 s of faults in place of 240 s.
- The fault suite took a stall between reading its two clocks for drift, which excused plans that were issued meanwhile. It now leaves out a reading that took over 0.5 ms.

## After the last fixes

Every run follows, each made once, on 08a65b98 with seed 401 and the checker of that commit. Two clusters ran side by side, on five and four cores of a 32-core machine that was also running the whole test suite.
**No run lost a batch or gave a wrong answer. Three of them broke promises of time or availability,** and those breaches are open. The machine's load may explain them; no run on idle cores has shown that.

| Scenario | Cores | Load average | Batches | Plans | Slowest recovery | Result |
|---|---|---|---|---|---|---|
| `stalls` | 5 | 100 to 170 | 748 | 57 | 8 s | Held. One of five rounds reached RA1's order |
| `removals` | 5 | 110 to 200 | 586 | 19 | | **Promise 74:** a refusal with no fault |
| `upgrade`, from 80a66a99 | 5 | 60 to 100 | 1,592 | 95 | 21 s | Held, from level 2 to 3 |
| `moves` | 5 | 35 to 65 | 1,846 | 52 | 22 s | Held. All four moves were interrupted while under way |
| `crowded` | 4 | 100 to 200 | 929 | 2 | **91 s** | **Promises 56 and 71** |
| `seeds` | 4 | 70 to 130 | 399 | 25 | 14 s | **Promise 58:** a slow read. Nothing lost, and no second cluster |
| `secured` | 4 | 35 to 85 | 773 | 181 | 39 s | Held, in only two faults. 19 plans were late by T2, which is only counted |

`mixed`, `zones` and `procedures` have not run on the merged fixes, and `clocks` and `hostile` last ran at 39d66a95.

- **Both partial plans of `crowded` were refused** (56), though each of the 143 partitions with a majority had taken a batch. Unlike TR1, the refusals blamed no partition. The first said that the planner was slow, and the second that
  the final audit took over 4.5 s. The logs do not say which step took that time. So this check has not confirmed [TR1's fix](../bugs/pins-behind-unavailable-partitions.md).
- **`crowded` took 91 s to recover** (71), where 60 s is allowed. The two restarted nodes copied about 180 replicas, the slower at two or three a second, while live nodes were fenced and lost their leads. That fits KN1.
- **A question for eight k was refused in `removals`** (74 and 105), before the new cluster had published any plan. Two more questions were refused with no fault, just outside the span that the judge takes for calm.
  The four later questions for eight k that were not cancelled got their plans. That fits KL25, and does not rule out a remainder of PC3.
- **A page of drops took 3.3 s in `seeds`** (58), where the check allows 3 s. It was a 200 of 1.2 MB, from a node that had restarted 20 s before, while the partition was moving.

**A third reader** checked the two corrections of 40d05a08, and found both sound. The 240 s are those of 80a66a99. A reading that is kept overstates the drift by at most 0.5 ms, and a change is recorded only above 1 ms.
No test covers the leaving out of a slow reading.

## The promises that nobody checked

Three scenarios are new: `disks`, `noise` and `manners`. The others gained rules for closed loads, interrupted restores, late rollbacks and the spread over zones.
Every run follows, on 86c6a0d9, one cluster at a time on six cores of a 32-core machine whose load average was 15 to 300. Seeds 501 to 503 used the checker of that commit.
**No run lost a batch or gave a wrong plan. Two broke promises of availability, with no fault.**

| Scenario | Seed | Batches | Plans | Slowest recovery | Result |
|---|---|---|---|---|---|
| `mixed` | 501 | 1,168 | 99 | 11 s | **IC6** |
| `zones` | 502 | 1,446 | 127 | 22 s | Held |
| `procedures` | 503 | 9,622 | 873 | 33 s | Held. 57 plans were late by T2, which is only counted |
| `noise` | 504 | 603 | 50 | 16 s | Held, but nothing showed that a bit had flipped. It now counts them |
| `disks` | 505 | 1,039 | 97 | 10 s | Two reports under promise 80, both [the check's own mistake](#the-checks-own-mistakes) |
| `manners` | 506 | 985 | 39 | 4 s | Held |
| `disks` | 507 | 835 | 69 | 3 s | Held. 120 writes had to wait for a slow second sync, and did |
| `upgrade`, from 80a66a99 | 508 | 1,330 | 83 | 15 s | Held, from level 2 to 4 |
| `removals` | 509 | 926 | 30 | | **IC7, and IC8 twice** |
| `hostile` | 510 | 619 | 35 | 3 s | Held, with a restore interrupted while it was open |
| `noise` | 511 | 773 | 60 | 33 s | Held, with about 340 flipped bits. One follower lagged for 30 s after the last; that is not traced |
| `seeds` | 512 | 436 | 39 | 1 s | Held |
| `manners` | 513 | 954 | 60 | 1 s | Held |
| `stalls` | 514 | 868 | 75 | 6 s | Held. Two of eight rounds reached RA1's order |
| `clocks` | 517 | 1,348 | 85 | 3 s | Held |
| `zones --seconds 1` | 518 | 201 | 21 | 3 s | Held. It ran for the new rule on placement |

`moves`, `crowded` and `secured` did not run. The causes below come from the records and the code; none was forced.

- **IC6. A key that was asked again after a 422 got a 503** (74). Every node that follows a request closes it on its refusal. One did so only after the client had asked again, and so closed the second attempt.
- **IC7. A purge did not end in 40 s, on an idle cluster** (20). A version that is pinned between two removals keeps the runs in which the first is still pending, and only the live runs are rewritten. The next purge dropped that pin, and ended.
- **IC8. A purge during a question for eight k got it refused, with healthy partitions as `missing`** (56, 74 and 105). Replicas answer for a purged version as for a passing failure, so the planner retries and then blames them.
  Each k that had begun probably waits for that version again. IC4 [was not the same](../bugs/starved-curve.md).

[IC7](../bugs/purge-behind-a-pin.md) and [IC8](../bugs/purge-during-a-search.md) have since been forced and mended. `removals` then held with the same seed: 893 batches, 32 plans, three purges and no refusal.

**There are still two recorders and two judges.** They now share their verdict, and the second gives the certificates that it cannot decide to the first one's prover. No run needed that, so it was forced on 20 plans of seed 503:
it proved each, and refuted each with its bound set above its radius. To merge the rest of the second means rewriting its rules and their 95 forgeries for another record, which could not have been tested in the time.

## On the fixes that followed

Every run follows, each made once, one cluster at a time on six cores of a 32-core machine whose load average was 35 to 130. The new builds had no AOT cache.
**No run lost a batch or gave a wrong plan. In one, a node froze.**

| Scenario | Code | Seed | Batches | Plans | Slowest recovery | Result |
|---|---|---|---|---|---|---|
| `moves` | ca1f3d2f | 601 | 2,023 | 91 | 19 s | Held. All three moves were interrupted while under way |
| `stalls` | ca1f3d2f | 602 | 862 | 82 | 8 s | Held. Two of five rounds reached RA1's order |
| `upgrade` | 80a66a99 to ca1f3d2f | 603 | 1,777 | 68 | **None** | **IC9** |
| `upgrade` | fe77defe to ca1f3d2f | 604 | 1,517 | 89 | 21 s | Held, from level 3 to 4 |
| `secured` | 4c9d309e | 606 | 727 | 78 | 41 s | Held, in only three faults. 16 plans were late by T2, which is only counted |
| `removals` | cb2f9136 | 612 | 892 | 30 | | Held, with three purges and no refusal |
| `mixed` | 33e21b5e | 613 | 1,267 | 99 | 16 s | Held |

`seeds`, `crowded`, `disks`, `hostile`, `zones`, `clocks`, `noise`, `manners` and `procedures` did not run then. A later `upgrade` from 80a66a99 to f8e10df0, seed 701, held: 1,553 batches, 89 plans, and 17 s for the slowest recovery.

**IC9. A node froze as it started** (27 and 71), the third of five to be upgraded. It listened, and answered `starting` until 5.15 s after its process began. From 5.36 s it answered nothing, not even `/healthz`,
and logged nothing, for the four minutes until the run ended. The others replaced it and served. There is no thread dump; the ledger's recorder now takes one whenever a recovery is late. [A deadlock that fits](../bugs/frozen-start.md) has since been forced and mended. These were the suspects:

- Every carrier of the virtual threads may have been held by the loading of classes. 118 further starts under traffic did not freeze, 40 of them with two or three carriers in place of eight. Most had no replicas by then. Nor did 59 starts of a lone node with replicas, on two or three carriers, under a flood of every kind of request.
- The JVM first trims its native heap after 5 s. Only that timing points to it. Fourteen such starts that trimmed every 5 ms did not freeze.
- The record cannot rule out the check's own preloaded library, or a stray signal from another test on the machine.

**A fourth reader** compared the check with that of fe77defe, and judged seeds 601 to 604 again afterwards, with the same results.

- The repair of a plan's file had been given 66 s in place of 20, though only the comparison was wrong. It has 20 s again, from the damage. Any warning about the partition had come to count as notice of its lost files; it must now name damage or a log that can't be written. `disks` has not run since.
- The request of a deleted plan now answers 410, which the judge would have blamed if a purge took the plan unseen. It allowed a 410 for any request that had a plan or was ever cancelled. Now the cancellation, or the deletion of a plan that is then gone,
  must have begun before the reply, and no more requests are excused than plans went unseen. Outside `upgrade`, a 404 or a second plan is a breach of promise 204. Six altered records were each judged rightly.
- `round_partial` became stricter, since its questions are now judged as any other. `crowded` has not run with it.

## Five scenarios on 3d65f463

Each ran once, on six cores of a 32-core machine whose load average was 27 to 181, with no AOT cache. Later changes, such as those for lost witnesses, were not in this build.
**No run lost a batch or gave a wrong plan. One recovered late.**

| Scenario | Seed | Batches | Plans | Slowest recovery | Result |
|---|---|---|---|---|---|
| `seeds` | 801 | 439 | 31 | 2 s | Held |
| `hostile` | 802 | 624 | 37 | 7 s | Held, and reached an open restore |
| `disks` | 803 | 901 | 82 | 11 s | Held. One of its two rounds of lost files took 19 s, where a plan's file has 20 s to be repaired |
| `crowded` | 804 | 1,014 | 5 | **74 s** | **IC10.** Its partial plan held |
| `moves` | 805 | 1,746 | 78 | 12 s | Held. All four moves were interrupted while under way |

**IC10. With 200 partitions, two restarted nodes took 74 s to recover** (71), where 60 s is promised. It is IC3's symptom, so [that fix](../bugs/recovery-on-few-cores.md) is not enough on so busy a machine.
One node served after 27 s, and after 45 s its replicas still waited for the catalog, to learn whether a member was fenced. It began to copy the catalog after 62 s, and had to begin again, since the other node had just been added back.
Most of its partitions' copies began after that. The thread dumps show busy nodes, and the logs steady progress. The catalog's copy [had waited behind the partitions'](../bugs/queue-of-copies.md).

**A fifth reader** compared the rules of 8cdbb14f with those before, and altered the records of seeds 612 and 613.

- `round_rot` is stricter in both its changes. A plan's file that is gone still counts as repaired, without a check that its plan was deleted.
- Promise 204 only adds rules. It catches a 404 for the request of a deleted plan, but not a 303 that goes on pointing to that plan.
- The rule for a 410 is stricter for a request that has a plan or a cancellation, and **looser for one with neither**, which used to be a breach always. That case must be allowed, since a purge can take a plan unseen.
  But any earlier purge and any gap in the plans' ids excuse it, even a gap that another request left: such a forgery passed. So did a 410 in place of the 201 of a plan that was deleted later, as it would have before.

## On 32bc6016

Every run follows, each made once, on six cores of a 32-core machine whose load average was 30 to 320. Seeds 901 to 914 used the checker of that commit, and the others are of four new scenarios.
**No run lost a batch or gave a wrong plan. The breaches were a purge that did not end, two slow reads, and one file that was not repaired.**

| Scenario | Seed | Batches | Plans | Slowest recovery | Result |
|---|---|---|---|---|---|
| `crowded` | 901 | 1,288 | 14 | 39 s | Held |
| `upgrade`, from 80a66a99 | 902 | 1,293 | 81 | 13 s | Held, from level 2 to 4 |
| `removals` | 903 | 892 | 39 | | **IC11** |
| `seeds` | 904 | 436 | 30 | 2 s | Held |
| `moves` | 905 | 1,962 | 79 | 10 s | Held, with four moves under way. The judge first failed for lack of a file, and then judged the same record |
| `stalls` | 906 | 843 | 70 | 6 s | Held. Two of six rounds reached RA1's order |
| `hostile` | 907 | 559 | 29 | 0 s | Held, and reached an open restore |
| `secured` | 908 | 1,303 | 157 | 31 s | One report under S1, [the check's own mistake](#the-checks-own-mistakes). Only three faults; 10 plans were late by T2 |
| `zones` | 909 | 1,213 | 94 | 17 s | Held |
| `mixed` | 910 | 1,238 | 103 | 30 s | **Promise 58:** a slow read |
| `disks` | 911 | 777 | 65 | 9 s | **IC12** |
| `clocks` | 912 | 1,411 | 87 | 1 s | Held |
| `noise` | 913 | 580 | 47 | 6 s | Held |
| `manners` | 914 | 927 | 49 | 1 s | Held |
| `repairs` | 921 | 1,305 | 96 | 43 s | **Promise 58:** a slow read. It ran at low priority beside seeds 902 to 905, and misread the status, so it never saw a repair end |
| `blackouts` | 922 | 907 | 68 | 13 s | Held. Each of ten power cuts lost unsynced writes |
| `large`, with 9 nodes and 60 partitions | 923 | 2,156 | 50 | 13 s | Held |
| `repairs` | 924 | 841 | 68 | 7 s | Held, and each round reached its aim |
| `claims` | 925 | 1,187 | 84 | 1 s | Held, and each round reached its aim |
| `blackouts`, with 19 of 20 calls of `fdatasync` ignored | 926 | 826 | 4 | None | A control, which had to fail, and did (71): the catalog found its logs damaged, and waited for an operator |
| `large`, with 21 nodes and 240 partitions | 928 | 7,311 | 42 | 27 s | Held, in 380 s and about 7 GB |

`procedures` did not run, nor did `large` at its full size.

- **IC11. With no fault, a purge did not end in 40 s** (20). Plans 2 and 4 first showed a removed drop while it ran, and each cost it another round. [It has since been mended](../bugs/purge-rounds.md).
- **IC12. A plan's file that was cut short was not repaired in 20 s** (80). Its node logged the damage after 4 s, and the status was `healthy` from then on. No plan listed that file, so this was [the check's own mistake](#ic12-was-no-bug).
- **Two pages of drops were slow** (58): a 200 of 1.2 MB in 3.9 s, and a 503 in 3.2 s. Each came from a node that had just restarted. They fit IC5, whose [fix](../bugs/reads-waited-for-stuck-replicas.md) came later.

**The rules that changed.** The records of seeds 901 to 914 were judged again by the new rules (908 by S1 alone), with the same results but for S1.

- A 410 is excused only by the request's own plan, which a 303 or a planner's log names if no client saw it. What took that very plan must have begun before the reply, and nobody may be shown it afterwards.
  Both forgeries that the fifth reader got through are now made on each record that allows them, and caught. A forged request whose own plan a purge took unseen still passes, as it must.
- A request must not lead to its deleted plan (204), and no plan belongs to two requests (59). Plans that no client saw count towards "no second plan".
- **The round `beside` had demanded nothing** (72), in any record that we still have. It looked for the word "fenced" on the dead replica, and the status puts it on the others. It now reads the status rightly, and says whether it reached its aim.

**There are still two recorders and two judges.** The second has TLS and tokens, remote clusters, the operator's procedures, file formats and some what-ifs. To fold it in, the first needs those clients and drills, and then about 60 rules and 90 forgeries
must be rewritten for its record. Only whole runs of both, at 30 minutes a pair, could show that no rule was lost.

## After the fixes to 32bc6016

Every run follows, each made once. All but `large` had six cores of a 32-core machine, which other work shared at times.

| Scenario | Code | Seed | Batches | Plans | Slowest recovery | Result |
|---|---|---|---|---|---|---|
| `removals` | 81a71594 | 1001 | 818 | 33 | 6 s | Held, with three purges. One question was refused while the nodes were cold and a second cluster started on their cores |
| `moves` | 81a71594 | 1002 | 1,738 | 84 | 11 s | Held, with three moves under way |
| `upgrade`, from 80a66a99 | 81a71594 | 1003 | 1,551 | 86 | 26 s | Held, from level 2 to 4 |
| `crowded` | 81a71594 | 1004 | 1,202 | 6 | 39 s | Held |
| `disks`, only `rot` and `scrub` | 81a71594 | 1005 | 491 | 36 | 8 s | Held. All four rounds damaged a listed plan's file |
| `secured` | 81a71594 | 1006 | 1,117 | 124 | 30 s | Held, in only three faults. 15 plans were late by T2 |
| `seeds` | c81fa676 | 1007 | 483 | 40 | 3 s | Held |
| `upgrade`, from 32bc6016 | c81fa676 | 1008 | 1,274 | 69 | 17 s | Held |
| `stalls` | 4e47e6bd | 1009 | 872 | 74 | 5 s | Held. Two of seven rounds reached RA1's order |
| `hostile` | 4e47e6bd | 1010 | 564 | 32 | 0 s | Held, but did not reach an open restore |
| `mixed` | 4e47e6bd | 1011 | 1,327 | 102 | 11 s | Held |
| `repairs` | 4e47e6bd | 1012 | 873 | 79 | 9 s | Held, with two restarts beside a fenced node |
| `blackouts` | 4e47e6bd | 1013 | 141 | 7 | 150 s | **IC13** |
| `disks` | 4e47e6bd | 1014 | 100 | 2 | 123 s | **IC13**, in its first round, so that no other ran |
| `removals` | 4e47e6bd | 1015 | 903 | 32 | 4 s | Held, with four purges and no refusal |
| `large` | 4e47e6bd | 1100 | 8,573 | 38 | 21 s | Held at its full size, 51 nodes and 600 partitions on 20 cores, with the restore, in 309 s |

**No run lost a batch or gave a wrong plan. Two recovered late.** `zones`, `clocks`, `noise`, `manners`, `claims` and `procedures` did not run. The load average was 45 to 195. From seed 1003 on, the checker had the changes below.

**IC13. Two recoveries took 150 and 123 s** (71), after a power cut with an emptied disk and after full disks. In the first, a read also got its 503 only after 4.1 s (58). Both runs shared their cores with the whole test suite, by mistake.
Nodes were `unreachable` by turns, and elections went on. The thread dumps show no deadlock, and carriers that were at work but had had under 0.8 s of processor time each in 60 to 105 s. That fits starvation, and does not prove it.
To test that, each seed ran once more, at 0f008e3a and on eight cores of its own. Both held, and their slowest recoveries took 13 and 6 s.

### IC12 was no bug

On an idle cluster of four nodes at 81a71594, we cut the last byte from three kinds of file:

| The file | Repaired | Status |
|---|---|---|
| Of a plan that is listed on that node, three times | After 5.7, 4.2 and 4.5 s | `degraded` with one missing copy, from the first reply until the repair |
| Of a deleted plan | Not in 30 s | `healthy` once the listed file was repaired |
| A fourth copy, of a plan that is listed on three other nodes | Not in 30 s | The same |

A file's name begins with a digest of its plan's JSON, so the names of all 65 plans of seed 911 can be recomputed from its record. The damaged file is none of them. The same computation gave the right name for seven other files.
The node's warning says "will be copied again" of an unlisted file too, which is untrue.

The rounds `rot` and `scrub` now damage a file only if its plan is in the archive and lacks no copy, and just three nodes have that file. They choose a node that has one, and say whether they found one.
The time limits are the same. A file that is gone used to count as repaired. Now only the plan's deletion excuses a missing repair.

### A sixth reader

This reader compared the rules with those of 32bc6016.

- **The rule for a 410** is stricter in every case. It reads two lines of the nodes' logs and one of the purge's output, and all three are still printed: in seed 1001 the logs named all 33 plans, and the same 30 withdrawn ones as the purges did.
  If the lines about a purge changed, the check would blame too much. If the one about a publication did, the rules below would silently see less, so a run without it now fails.
- **Promises 59 and 204** only gained rules. A 303 that leads to a plan which a purge took, and not a `DELETE`, still passes.
- **The round `beside`** demands more than it did. If no fence is made within 5 s it only reports a missed aim, so it does not check the "about three seconds" of promise 72.
- **S1 had become looser than was needed.** The documents have always allowed a starting node's 503, but any node could give the text about an empty disk, at any time. Now only a node that we have emptied may, until the cluster is whole again.
  The reply of seed 908 passes. It fails if it is moved to another node, to an earlier or a later time, or to a false token, and each run makes such a forgery.

## On f44dca0b

Every run follows, each made once. Seeds 1201 to 1208 were `zones`, `stalls`, `moves`, `claims`, `mixed`, `noise`, `clocks` and `manners`, in that order, with the checker of that commit. All eight held.
The others ran one at a time on six cores of their own, of a 32-core machine whose load average was 9 to 540. All but `procedures` had [the stricter rules](#rules-that-could-check-nothing).

| Scenario | Seed | Batches | Plans | Slowest recovery | Result |
|---|---|---|---|---|---|
| `procedures` | 1301 | 8,881 | 933 | 40 s | Held, in four drills and seven of its 21 other faults. 62 plans were late by T2. Its forgeries were paused while the later runs had the cores, and all 95 were caught |
| `upgrade`, from 80a66a99 | 603 | 1,725 | 87 | 29 s | Held, from level 2 to 4. No node froze, as one once did with this seed (IC9) |
| `withdrawal` | 1308 | 10 | | | **IC14** |
| `disks` | 1305 | 901 | 83 | 7 s | Held, and damaged a listed plan's file |
| `withdrawal`, only the frozen planner | 1312 | 10 | | | **IC14** again |
| `repairs` | 1304 | 948 | 74 | 13 s | Held, and each round reached its aim |
| `secured` | 1307 | 1,398 | 218 | 38 s | Held, in all five of its faults. 17 plans were late by T2 |
| `removals` | 1302 | 834 | 30 | 1 s | Held, with four purges and no refusal |
| `hostile` | 1306 | 651 | 45 | 8 s | Held, and reached an open restore |
| `seeds` | 1303 | 401 | 29 | 2 s | Held |
| `examples` | | | | | Held, with the build, where the default Java is 17 |

**No run lost a batch or gave a wrong plan.** `blackouts`, `crowded` and `large` did not run.

### IC14. A frozen planner's query runs on

The independent check found it, in its first check of promise 106. A score within a spiral keeps all nodes busy. Its planner is frozen, and the request is cancelled at another node.
The request then answers 410, but 17 s later the other four nodes still used 1.2 to 1.5 cores each. In the first run they went idle within 3 s of the planner's waking.
They also did so after a plain cancellation, after the only client had left, when another node had been frozen, and when the planner had been killed.

`BranchCaller` tells a node to stop by closing the call's connection, which a frozen planner cannot do. Nothing is lost or wrong. A planner that is cut off was not tried.
Beside the slow query, with no fault, other plans took up to 0.9 s, and 0.4 s without it.

### A backup that exits with 1 and keeps its manifest

`depot backup` [does so](../../docs/guide/removals.md#backups) if it cannot get a partition's erased polygons. The rules K1 and 23 call that a breach. Promise 23 says less: a backup is a cut, and is unfinished without `backup.json`.
We forced the case once, by erasing one polygon again and again beside a backup of 500,000 drops. It exited with 1, and held exactly the drops of a version that was late enough. It restored exactly,
128 batches and erasures that were sent again counted once, and a retraction was refused with 409. So the promise holds. The rules stay as strict as they were, since no scenario erases one polygon twice during a backup.

### Rules that could check nothing

- `rot` and `scrub` skipped their damage if they found no listed plan's file, log or checkpoint. They now wait up to 60 s for one, and otherwise the check fails. They choose among the replicas that have one, so a seed picks other victims than before.
  The check also fails if no round of its kind damaged a file, lost an unsynced write or flipped 20 bits.
- A run that was slow could end before it had played each of its kinds of round: `secured` often had three of five. Each is now played at least once. `procedures` prints the faults that it had no time for.
- A run with no finished backup left the restore out, and held. It now takes one at rest. A backup that lacked its last partition passed rule 23, and is now one of the forgeries.
- The results of the last purge, and of the control for the search of the disks, were not judged.
- Five waits for a healthy cluster ignored their result: after a foreign disk, in the round `clients`, at rest, after the refounding, and during a restore. The first two gave a recovery twice its 60 s.

`blackouts`, `noise` and `claims` had not run with these changes by then.

## After the fixes to f44dca0b

Each run was made once. Those from 0d0aafe8 on had the stricter rules.

| Commit | Scenario and seed | Result |
|---|---|---|
| f44dca0b | `mixed` 7101, in 3-D with four times the removals | **Promise 56:** a 503 called healthy partitions missing. A node stalled for 10 s just as five more were started on its cores, so starvation is likely, but unproved. A shorter run, alone there, held |
| 9e6fa4a4 | `upgrade` 1401 from f44dca0b, and 1402 from 80a66a99 | Held |
| 9e6fa4a4 | `disks` 1014 | Held |
| 0d0aafe8 | `removals` 1501 | Held |
| 669a7070 | `mixed` 1601 | **Promise 58** ([IC15](#ic15-a-slow-page-at-a-new-node)). Nothing was lost or wrong |
| 669a7070 | `upgrade` 1604 from 80a66a99; `moves` 1605; `removals` 1602; `blackouts` 1606; `claims` 1603 | Held |

### IC15: a slow page at a new node

A page of drops got its 200 after 3.28 s, where a read should wait under 2 s. It was asked two seconds after its node began to serve, on an emptied disk, while that node copied the catalog and two partitions.
The record has only the whole time. The page had 1.2 MB of text, which a cold JVM is slow to format, and five nodes shared six cores with the recorder.
[The earlier cause](../bugs/reads-waited-for-stuck-replicas.md) of the same symptom, one replica's whole 3 s, is gone from that path. No fix was tried, and the seed was not run again.

## On release 0.2.0

Promises 301 to 311 were added from the documents, with the scenario `guards`. Every run had four cores, where the check asks for six, and most shared them with a build.
The load is that of the whole machine of 32 cores, at the run's start and end. No run lost a batch, left a purged drop, or published a false plan.

| Commit | Scenario and seed | Load | Result |
|---|---|---|---|
| ba8c1a93 | `upgrade` 4801 from f974dc70 | 25, 73 | **Promise 53,** 19 times, by 0.1.0's rule for what a purge may withdraw. The same record holds under the new rule |
| ba8c1a93 | `removals` 4802 | 73, 100 | **Promise 20:** with no fault, `purge --wait 40` did not end (IC16) |
| ba8c1a93 | `guards` 4803 | 94, 156 | The recorder failed before the restore. Its record shows **promise 310** broken ([mended](../bugs/cut-off-planner.md)) |
| ba8c1a93 | `mixed` 4804 | 156 | Stopped by hand before any traffic, for a newer commit |
| 95c97953 | `mixed` 4805 | 75, 82 | **Promise 79,** by a wrong rule (below). The same record passes the corrected one |
| 95c97953 | `disks` 4806 | 82, 63 | **Promise 80:** a plan's file that was cut short was logged after 6.04 s (IC17) |
| 8133f683 | `guards` 4807 | 29, 57 | Promise 310 held. **Promises 71 and 304,** by an outdated rule and a wrong fault, and the search of the disks missed its control (below) |
| 06209318 | `guards` 4808, with three rounds `rot` in place of its own | 118, 129 | Held |
| 06209318 | `upgrade` 4809 from f974dc70 | 129, 85 | Held |
| 06209318 | `mixed` 4810 | 85, 21 | Held |
| 57c80614 | `removals` 4802, after the fix to IC16 | 21, 19 | Held, on a much quieter machine. The commands took 43 and 29 s in all under traffic, and 12 s at rest, so the margin is small |

**IC16: a slow purge.** It waited twice for the open questions, and six seconds more each time, before the catalog and the partitions began to forget. Another under that traffic took 45 s in all, and one at rest 24 s. The limit was left as it is.

**IC17: damage noticed late.** A changed file was read only in a round of repair. The next round began five seconds after the last had ended, at a tick of one second, so five seconds could not be kept. Changed files are now read at every tick.

**Rules that were replaced.**

| Promise | It was | It is |
|---|---|---|
| 21, 53 | A purge may withdraw only a plan that shows a removed drop | Or one that counts by the table in `removals.md`, and it must withdraw those (308). The disks are searched for given addresses too, in plans' files and as text |
| 23, K1 | A backup has `backup.json` only if it exits with 0 | Or if it exits with 1 after a fault, and says that the catalog did not answer. It must be a cut all the same |
| 71 | `healthy` within 60 s of a kill during a restore | Every group healthy and every node ready, with the restore as the only problem |
| 79 | A load with some of its rows is listed as open | Unless a closing got no answer, and the load then refused a batch and says `complete`. In 4805 a paused node woke, and closed a load that had been opened again |
| S1 | The read token opens every plan | It gets 403 for what-ifs and their requests. With no schedule and no readable name, the list too gets 403 |

**The check's mistakes.** The first fault for 304 lost a batch and then saved the same drop, so the version had the same drops and digest, and nothing was lost.
The search of the disks finds a drop in a packed file only on the edge of a bounding box, which its control was not in 4807. It now looks for both coordinates, and is still blind to a drop amid others.

`procedures` and `secured` did not run, and still have their own recorder. The other scenarios did not run either.

### With kept summaries and the early cut

Promises 312 to 320 were added, with `summaries`. The runs again had four cores, shared with builds, on a machine whose load was 35 to 226. None lost a batch or published a false plan.

| Commit | Scenario and seed | Result |
|---|---|---|
| a623b218 | `mixed` 5201 | **Promise 308** (IC18). **Promise 71:** a recovery took 143 s, while `summaries` ran on the same cores. **Promise 58:** three reads took 3.0 to 3.9 s |
| a623b218 | `summaries` 5202, before and after it got a limit on moves | Held, in 12 and 15 plans |
| 7739d800 | `removals` 5201 | **Promise 20:** a purge did not end, as in IC16. **Promise 74:** a question for eight k was refused. **Promise 58:** two reads took 3.3 s. All were in the cluster's first 90 s |
| 7739d800 | `upgrade` 5201 from f974dc70 | Held |

We suspect starvation for those of 20, 58, 71 and 74, but have not shown it.

**IC18: a plan of other partitions.** A purge spares a site in a polygon that has drops again, if the plan came after the erasure. It compared the plan's versions with the erasure's, so a plan that covered none of those partitions always passed.
Such a plan now counts as older. Test: `ClusterRemovalsTest`.

### With the witness

Promises 321 to 336 were added. Five nodes and their clients had six cores of their own, and filled them. No run lost a batch or published a false plan, and 20, 72 and 308 held.

| Commit | Scenario and seed | Result |
|---|---|---|
| e93c0672, no AOT cache | `mixed` 5201: 28 faults, 1,859 batches, 182 plans | **Promise 71:** a recovery took 84 s. **Promise 58:** four pages took 3.1 to 4.6 s |
| e93c0672, no AOT cache | `removals` 5201, on five nodes: 727 batches, 42 plans | **Promise 74:** the first question for eight k was refused, since its final audits took over 4.5 s. It succeeded when asked again |
| 17c7b124 | `mixed` 5301: 25 faults, 2,288 batches, 211 plans | **Promise 58:** three reads took 3.1 to 4.9 s. The slowest recovery took 54 s |
| 17c7b124 | `secured` 5302, stopped after four of its five faults | **Promise 71:** a recovery took 72 s after every node was killed and one emptied. K1 and S1 held until then; no other rule was judged |

So 58, 71 and 74 break without any other work on the cores. None is mended, and the slow reads were not traced.

**The 84 s** followed a restart of every node. The last served after 28 s, the catalog had a leader after 51 s, and every partition had taken a write after 68 s. These steps add up, since a partition's start waits for the catalog.
For 13 s a majority of the catalog ran with no leader; we suspect its stretched election timeouts. After another such restart, the compilers took over a third of the nodes' processor time.

**Nothing writes to the catalog without pause.** [Two trials of the lab](three-disks.md#on-real-processes) had raised that doubt, so we counted the entries that their disks still held.
At rest there are 1 to 3 a second, from the upkeep of plans and road maps. Under traffic there are up to 46, mostly for the clients' questions and reads, which go through the log. In `mixed` 5201, marks and reads of the witness were about a fifth.
In `zone-away` the catalog dropped and added live members until 49 s after the faults. In the other trial, replicas moved back one or two at a time, at about 20 s a step, and the last move ended after 68 s.

**K1 and S1 are strict again.** They excuse a silent catalog only if a reader of `latest` met that silence too. Five backups of these and earlier runs that exited with 1 were held against that, and pass.

## Before 0.3.0

All had seed 1, and shared their cores with other clusters: the load average of the 32-core machine was 110 to 490. A thread of a restarted node waited ten times as long as it ran. So these runs say nothing good of any promised time.

| Commit | Scenario | Result |
|---|---|---|
| 8f9cdc3c | `blackouts`, `stalls` | Held |
| 8f9cdc3c | `secured`, with the earlier rules | C1, which was wrong (below). **Promise 71:** 84 s. Its forgeries were stopped |
| 8f9cdc3c | `majorities` | F5 and all else held, but for **promise 71:** 81 to 87 s, three times |
| 8f9cdc3c | `seeds` | **Promises 23 and 24:** [a backup of a checkpoint](../bugs/rescue-from-a-checkpoint.md), since mended, whose restore exited with 1. **Promises 56, 58 and 71:** two refusals named a partition that took batches, four reads were slow, and a recovery took 112 s |
| 90f04d13 | `seeds` | **The open bug K6, and with it most promises.** An emptied seed took 35 s to listen. By then the round had killed all four other nodes, so nobody greeted the seeds, and they founded a second cluster. One forgery was missed in that record |
| 90f04d13 | `secured` | All held, but for **promise 71:** 80 and 119 s |
| 90f04d13 | `procedures --cuts` | Four drills and four of 25 faults. F5 stalled as K46 predicts. All else held, but for **promise 71:** seven times, up to 105 s. Its forgeries were stopped |
| 90f04d13 | `noise` | **Promise 58:** two slow reads |
| 90f04d13 | `manners`, twice | First promise 67, by a wrong rule (below), and 58. Then **promise 58,** and **promise 61:** while the catalog was slow, the node that had taken a request called it `working` 2.5 s after its cancellation. It got no plan. Not mended |
| 90f04d13 | `claims` | **Promise 58:** two slow reads |
| 90f04d13 | `procedures`, with only `catalog_majority_down` and `two_replicas_down` | F5 stalled, and its batch was saved afterwards. The check then failed at a mistake of its own. `two_replicas_down` alone had no breach; its forgeries were stopped |

Then with seed 2 on cdf5366b, each on six cores, at a load average of 90 to 160:

| Scenario | Result |
|---|---|
| `upgrade` from 0.2.0, `moves`, `disks`, `repairs`, `removals` | Held |
| `mixed` | **Promise 58:** two reads of 3.1 and 3.4 s |
| `zones` | **Promise 58:** three reads of up to 3.8 s. **Promise 71:** 84 s after a power cut, while the catalog's applying threads had 5% of a core |
| `guards` | **Promise 58:** a read of 3.9 s. **Promise 24:** a restore exited with 1, once all was restored, since its backup was taken without the catalog. That is documented, and the rule does not know it yet |

`hostile`, `clocks`, `crowded` and `large` did not run to a verdict.

In the late recoveries that we traced, only the restarted node's replica of the catalog was behind. Its one applying thread was at ordinary work, with 6% of a core.

## The check's own mistakes

- C1, B1, P2 and K1 took a partition with two dead replicas for unavailable, after the witness had let the third serve and rebuild. F5's drill had become the open bug K46. `majorities` now has the cases in which those rules bite.
- S1 blamed a starting node that said which seeds it awaited. It says so only to a valid token, and on `/readyz`, which is open. The excuse now needs a start of ours.
- `manners` and `claims` wanted a night at once when all clocks jumped by a day, which the schedule now waits out. They restart the planners.
- The judge could hang at the end of its pool: a child had inherited the handler of SIGTERM, and missed the signal.
- `cover.py` lacked the proof by single places, and passed any bound on the sphere under a few nanometres. Its first mend took a billionth off the bound, which a second reader showed to pass false proofs for a radius.
  It still takes longitudes 180 and -180, or two spellings of a pole, for places under a nanometre apart.

- The rounds that damage a plan's file took any file in `plans/`, and so could demand the repair of one that no plan lists ([IC12](#ic12-was-no-bug)).
- S1 let a starting node answer a wrong token with 503 only if it said "starting". In seed 908 an emptied node, 0.9 s after it began to listen, said instead which peers it was waiting for. That text is now allowed too, from a node that was just emptied.
- The first rule for a plan's file that is cut short took the file's name for its SHA-256, so no repaired file could pass. It now compares the bytes with those from before, and for a while allowed 60 s for the repair in place of 20.
  It also wants the damage logged within 6 s. In that run the line on the plan's file could stand in for the one on a partition's lost files; each now needs its own.
- `shapes` blamed three plans with radii under a metre for their `farthestDrop`. Distances from unit vectors have too few digits
  there. With haversines, and the same tolerances, all three pass.
- In seed 4, two paused nodes "exited by themselves". They had been sent SIGHUP when the shell that began the run exited, which a
  stopped idle process reproduced. Nodes now have process groups of their own. The accident is how finding 4 came to light.
- A first try of seed 4 was abandoned, because our encoder overflowed a 32-bit coordinate.
- A forgery claimed version 10⁹, and the rule that looks for gaps built a set of that size: 77 GB, which starved the machine during seed 103.
- The first rule for `suspects` wanted sites that serve no drop among them, and blamed one plan each in seeds 113 and 132. The rule was corrected, `api.md` now says
  "at least one", and both records pass it. Such idle sites are wasted, not wrong: 6 of seed 113's 838 plans had one.
- In seed 132 a forged radius was still small enough to be proved, so its "miss" was no forgery. Seed 101 also blamed a starting node's 503 to a wrong token,
  and the replication port for closing on a caller that offered no HTTP/2.
- In seeds 101 and 102 the test of the nightly plan injected no fault, as it waited to be told the planner's name.
- `restore --resume` had to succeed at its first try once the status showed leaders. It is now tried again for up to 60 s, but only while it refuses for an unavailable partition.
- A second reader found that this rule, and that for the 503, had been made looser than needed: one excused any exit of 1, and the other any token. Both were tightened.
  Both records of seed 151 pass the tighter ones, and the earlier runs used the looser. The one-machine run of that seed was stopped after its verdict, during the forgeries.
