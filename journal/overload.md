# Small batches, floods and late refusals

Figures are single runs on cores that other work shared, unless they say otherwise.

## What a small batch costs

About 3.2 ms of processor time and 57 wakes of threads, over its three replicas, with the store a few per cent of that. Most batches were followed by a second append,
2 ms later, that only said that the first was committed. That commit index now waits 0.1 s for the next batch's append; a pin sends it at once, since followers are about to be read.

Appends are still not pipelined. The median wait is 4 to 6 ms, and a busier partition just sends more in each append.

## The collapse

We guessed that pins were starved by batches in the log. That was the lesser part. Past capacity, or at 100,000 drops a second on JVMs that had never seen a small batch, even on a quiet machine:

1. Waits passed the clients' 2.5 s. They hung up and went to another node, while the first kept working for 8 s.
2. That node forwarded the batch, on a new connection, and every waiting batch asked two replicas who led, three times a second.
3. Nodes reached their 4,096 connections and up to 2 GB, and calls between nodes could not get in. Plans were refused, and writes failed for two minutes.

A group took 1,024 commands before it said 429, and a node any number, so hardly anybody was refused.

| Now | |
|---|---|
| `BatchAdmission` | A node has 384 batches under way at most, and 256 for one partition. The rest get 429 at once |
| `LeaderHints` | Batches that wait for one election share one call that asks who leads |
| `WriteQueue` | A log holds three large batches or 256 small ones. Others queue outside it, and pins pass them |

`WriteQueue` alone, with the delayed commit index, did not stop the collapse. With all three, a flood of ten times the traffic was answered with 429s, a plan in it came on time, and waits were back to normal
within 20 s: see [the figures](../docs/performance.md).

**Not solved:** a step from nothing to the full rate, with cold code in the nodes and in the client. On saturated cores 25 to 280 batches a second got through at first, and the backlog
took a minute to clear, though no write failed. The Java client then opens a connection for each batch in flight, 8,000 in the lab. So `lab/run peak` and `failover` take 30 s to reach their rate.

## Refusals that came late

A refusal once came 22 s after its seconds, where 10 are promised. That run's logs are gone, but the code shows how it can happen: each wait had its own timeout, whatever the deadline, and a late plan
always got three tries. With the catalog away, that is the 10 s and then two more waits of 10 s for a turn. Now `RefusalDeadline` ends every wait at the limit, or after one second if that is later, and a failure to get a turn is final.
A plan that is far overdue was hard to compute, and its waits grow by a quarter of that. The limit also counts from the request, not from when a slot came free.

A refusal can still be some seconds late: 3.5 if another planner had to take over, and 2 if the catalog is lost while the plan is being listed.
The plan that was 5.6 s late beside a frozen node was not traced; a planner that takes over is given 3.5 s of the 5, which leaves little for noticing. A *plan* that meets several faults may be as late as a refusal would be.
