# Requests that end, and a nightly plan that does not wait

> Pre-empted what-ifs queue again; waiting clients hold leases

**Problem.** In a review, two plain `POST`s for a day each, whose clients had gone, held every slot for long plans. The nightly plan got a 429, and nobody could list or cancel them.

## Capacity for the nightly plan

| Option | |
|---|---|
| A slot and cores that stay free for it | Idle all day. A small planner has one long slot, so it would have none for what-ifs, or half the heap for each |
| End the what-ifs' searches early, and publish what they have | Loses no work. But one that was asked for ten minutes might get one second, and its client would not be told |
| Refuse the what-ifs | Their clients would have to ask again |
| **Stop them, and queue them again with their deadline** | Chosen. They lose their search so far, once a day |

A what-if that does not stop within a second loses its slot regardless, so for a moment the heap may be overcommitted. Threads are fixed when a plan starts. So a what-if waits for the
nightly plan's end if that costs less than half of its time, and otherwise runs on one thread.

A ten-second plan under the schedule's name, k = 500 on 400,000 drops, three nodes on four cores, single runs:

| | Alone | Beside ten what-ifs of ten minutes |
|---|---|---|
| Before | factor 1.108 and 1.110 | 429 after 15 s |
| After | 1.114 twice, on 4 threads | 1.131 in 9.9 s, on 4 threads |

The rest of the gap is probably the other planner, which shared those four cores and is not pre-empted. The two builds also differ in their search.

## When a plain request ends

Clients under one key may wait on different nodes, so no node knows when the last has left. The planner does: each waiting client's node holds a lease there, renewed by the call that it
makes four times a second anyway. A node releases its lease when the connection closes, and a dead node's runs out after 5 s. A request left the list 0.14 s after its client did.

An abandoned request is forgotten, not refused. A client that times out and retries under its key would otherwise get a 410 for ever. A cancelled one is refused, and is closed in the catalog.

**The list** comes from the planners and not from the catalog. Plain requests then cost the catalog nothing, the list works while the catalog is down, and it cannot show a request that no planner has.
