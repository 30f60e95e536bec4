# Small batches, floods and late refusals

> Refuse early, let pins pass, and end every wait at one limit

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
within 20 s: see [the figures](../../docs/performance.md).

**Not solved:** a step from nothing to the full rate, with cold code in the nodes and in the client. On saturated cores 25 to 280 batches a second got through at first, and the backlog
took a minute to clear, though no write failed. The Java client then opens a connection for each batch in flight, 8,000 in the lab. So `lab/run peak` and `failover` take 30 s to reach their rate.

## A hot partition

In a field test a one-core leader saved 900 small batches a second in a closed loop, and 10 to 240 in an open one. `lab/run overload` reproduces that: 10% of the capacity.
The node did refuse, but only after parsing each batch, and the batches that it had taken waited for the processor behind thousands that it would refuse.

We expected that a cheap refusal would be enough. It is not. With warm code, saving a batch costs the leader about 0.3 ms, and reading and refusing one about 0.05 ms.
Nine refusals for each saved batch would take more than the whole core; the goal leaves them 0.007 ms each. So a leader that is short of processor time can save 80% or refuse at once, but not both. We chose saving.

| One-core leader, ten times its capacity, 3,000 connections | Trials | Saved | A refusal's p50 |
|---|---|---|---|
| Before, on colder code | 2 | 10, 11% | 0.06, 0.5 s |
| Refuse before parsing | 1 | 63% | 0.2 s, queueing for the processor |
| And hold refusals beyond 1,000 a second, for at most 1 s | 4 | 55 and 62% on cold code, then 90 and 78% | 1.0 s |
| **For at most 1.5 s** | 6 | 86 to 124% | 1.5 s |
| For at most 2 s | 1 | 98% | 2.0 s, and a p99 beyond our client's timeout |
| The same, on 1,000 connections, against a closed loop of 256 | 1 | 85% | 0.7 s |
| The same, on 8,000 connections | 1 | **35%**, and closed connections | 1.5 s |

`RefusalPacer` does the holding. Within its rate nothing is held, so ordinary refusals and floods of large batches are answered at once.

A leader's work also grew with the number of nodes that forwarded to it, each of which replaced a refused batch at once. `BatchAdmission` now keeps a congestion window for each partition.
That is tested only in a unit test. In the one trial that flooded all three nodes on two cores, 94% of a low capacity was saved, but **the plan was refused,** since the planners were flooded too.

Not built: refusing on Jetty's selector thread, which would add a change of threads to every other request; and pausing `accept` when connections run out, which would let anybody without a token lock other nodes out.
A flood's first seconds can still stall a leader for long enough that another replica takes over.

## Refusals that came late

A refusal once came 22 s after its seconds, where 10 are promised. That run's logs are gone, but the code shows how it can happen: each wait had its own timeout, whatever the deadline, and a late plan
always got three tries. With the catalog away, that is the 10 s and then two more waits of 10 s for a turn. Now `RefusalDeadline` ends every wait at the limit, or after one second if that is later, and a failure to get a turn is final.
A plan that is far overdue was hard to compute, and its waits grow by a quarter of that. The limit also counts from the request, not from when a slot came free.

A refusal can still be some seconds late: 3.5 if another planner had to take over, and 2 if the catalog is lost while the plan is being listed.
The plan that was 5.6 s late beside a frozen node was not traced; a planner that takes over is given 3.5 s of the 5, which leaves little for noticing. A *plan* that meets several faults may be as late as a refusal would be.
