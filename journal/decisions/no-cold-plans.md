# No plan is cold

> Planners rehearse on the real drops, data nodes keep their summaries on disk, and a removal costs only what it touched

**Problem.** On 99 machines in three zones, a cluster's first question was refused, and its next three plans proved 1.38, 1.16 and 1.09, against 1.07 later. Nothing fetched a summary, or compiled the code that uses it, until a question needed it. A nightly user asks once.

**What a cold fetch costs.** One thread, on partitions of 6.3 to 7.7 million courier-dense drops in four runs, with compiled code:

| | From the segments, ms | Decoding the result, ms | Size, KB |
|---|---|---|---|
| A fine net | 48 to 86 | 1.2 to 3.0 | 150 to 290 |
| Hulls | 72 to 117 | 0.5 to 1.7 | 34 to 78 |
| A bitmap | 100 to 123 | 0.3 to 0.4 | 400 to 750 |

So 667 million drops take about 27 processor seconds, and a kept result about a seventieth of that. The segment's tree already skips crowded places, so a thinned segment would save little.

## The design

- **A rehearsal is a real plan that is not published.** A list of the summaries to fetch would have to repeat every rule by which the searches choose theirs, and would compile nothing.
- **A survey, not a pin, tells whether anything changed.** Each pin may push out that of an old plan. At 463 drops a second on 667 million, a planner now has work every twelve minutes.
- **A data node keeps whole summaries, not the results of queries.** Slices and lists of pages follow the planner's guide net, so one new place changes the bytes of every query. A file names its version and digest, and so outlasts merges and restarts.
- **A node keeps a kind for all its replicas once one is asked for it,** and each rehearsal prefers other replicas. So those that take over are ready without a protocol.
- **After a removal, the earlier version says what it gave.** It is still pinned. The planner drops the pages in which the touched partitions had a drop, and the net's points that they had and have lost. The store's own record of removals would not do: it has only a filter of retracted rows.
- **Every planner yields to every other's question,** by asking every 40 ms while it works. Planners share data nodes, and under `depot up` a machine. Lowering the threads' priority was not tried: a shared pool's thread that one of them started would keep it.

## Gains

**The old and new code have not been timed alternately.** These are single runs of the first version, on 32 cores with 667 million drops, 16 nodes, eight threads and no traffic. The plans were not verified.

| | Measured | Target |
|---|---|---|
| The first ten-second plan, straight after the backfill, with nothing prepared | 1.083 | |
| The same 30 s after it | 1.074; then 1.062 and 1.060 | 0.003 over a settled one: missed by 0.012 |
| A plan with no search, 30 s after it | 0.91 s; 0.30 s later on | 0.7 s |
| Straight after erasing a million drops | 1.066 | Missed by 0.003 |
| The data nodes' files, all replicas | 220 MB | |

The changes in the next section followed from that run, and have not been measured at that size. On 400,000 drops in four partitions, a repair after a removal moves under half of a net's bytes (`SummariesAfterRemovalTest`).

**The cost.** Each planner spends up to eight threads for 24 to 72 s after a start or a backfill. What that does to a backfill's end, or to the wait for a write, has not been measured.

## What failed

- **Three planners rehearsed at once,** beside the merges. Their first rehearsals ended at 1.997 with no gain on the greedy sites; we did not find out why. Standbys now wait 30 s.
- **"It fetched little" did not mean "it is warm".** A rehearsal whose fetches had not arrived also counted few bytes. It must now also have stopped gaining.
- **A survey that timed out in the backfill was not repeated for ten seconds.**
- **The computed holes went with any one page.** They are now kept for each page whose neighbours are unchanged.
- **A purge deleted every data node's files,** since it names every partition. It now spares those that are of the replica's history, and no older than its last removal.
- **Under a stream of what-ifs, no standby ever rehearsed.** After two minutes it no longer waits for short ones elsewhere.
- **A starved run failed.** `lab/run regions --drops 20000000 -k 200 --seed 1 --verify 45:rest 0 10 10 10:kill 10:planner` ran nine JVMs on four shared cores. No rehearsal ended within the rest, the first question took 32 s with a refusal,
  and 1,110 writes ran out of tries, so no plan was verified. There was no run without background work to compare. A restarted planner was rehearsing while its cluster recovered, and now waits 30 s; the run has not been repeated.

## What is left

- Nothing is prepared during a backfill, so a plan that follows one at once is as cold as before.
- A restarted planner must compile its code and fetch the summaries again, though the data nodes have them ready.
- Dates that expire are a removal from every partition, and cost all summaries once a day.
- Data nodes keep no summaries for a polygon or a window. Only the planners do, for the scheduled question's and [the last window](fetching-in-order.md).
