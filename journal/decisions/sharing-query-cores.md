# Cancelling queries, and sharing a node's cores between them

> A yield point in the segment reader, and fair queueing between plans

**Problem.** A review asked for a plan within a valid comb of 100,000 vertices, and withdrew it after 5 s. No plan came for about three minutes,
at only 6 million drops. Every drop near the comb is tested against tens of thousands of edges; queries ran to their end in one first-come queue;
and a node never learned that its caller had gone.

## Stopping

| Option | |
|---|---|
| Interrupt the query's thread | No: an interrupt closes any file channel that the thread is using |
| **A yield point in `SegmentReader`** | Every query reads segments, so one call for each node of the index covers all of them, and any that are added. Clipping also calls it for each place |
| A `cancel` message down the tree (not built) | It can overtake the request that it cancels, and a planner that dies sends none |
| Children poll their parent (not built) | Traffic in every slow query, and one interval's delay for each level |
| **The call's connection** | A parent already closes it when it abandons a call, and so does a parent's death. The child looks at it every 20 ms. No new message |

The slower calls of a hedge now stop too. A parent that is frozen or cut off closes nothing, so its children work until the request's deadline, at a fair share.

## Sharing

A deadline alone would not do, since a heavy query that is still wanted may take minutes. A thread pool for each plan (not built) leaves the sharing to
the kernel, but then ten what-ifs take ten times the processor from ingestion, and the nightly plan gets an eleventh. So `QueryExecutor` keeps one slot for each
core, and gives them out by weighted fair queueing between plans, in slices of 5 ms. The nightly plan weighs 64. Strict priority could starve a what-if, and
would gain the nightly plan little. A paused query keeps its thread and its memory; a plan has at most as many as there are slots.

## Measured

Three nodes on three shared cores, 6 million drops, single runs. After `DELETE`, we read every thread's processor time five times a second.

| Withdrawn | The nodes were idle after |
|---|---|
| The comb; k = 2,000; a million candidates; 100,000 fixed depots; a radius of 3 km or 1 m | Under 0.2 s |
| k = 20,000 at drops | 0.3 and 0.7 s |
| k = 100,000, at five moments | Under 0.2 s four times, and 1.1 s when withdrawn after half a second |
| 100,000 fixed depots at one place | Over 25 s at first; under 0.2 s once [farthest-first was changed](hostile-callers.md#coincident-points) |

The comb's queries also stopped within 0.75 s of its client hanging up, and within 0.25 s of its planner being killed, until another took the request over.

A six-second plan of 100 sites had a factor of 1.069 before the comb, and 1.071 just after its withdrawal. Beside a comb that was *not* withdrawn, four fresh ones
came in 6.2 s with 1.071 to 1.096.

**Not solved.** The planner's first draft (farthest-first and recentring) does not look at the deadline. That is the likely cause of the 1.1 s, and it will be longer on a larger net.
The comb itself is still slow: left alone, a one-second question had neither a plan nor a refusal after 200 s, since a query that is at work is given two more minutes
at each attempt. It holds a planner's slot for that long. Passing only the nearby edges down the index should cure it, and is not built.
