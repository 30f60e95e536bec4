# An empty cluster of 1,478 nodes never became healthy

> Three gateways of one core, probes of every partition, and gossip with strangers each fed on their own timeouts

## What was seen

[The full run](../decisions/the-full-run.md) formed its catalog in ten seconds, and placed 600 partitions after fifty. With no drop in it, it then stayed `forming` for as long as we watched, five minutes. All five planners said that they were cut off from hundreds of partitions.
Most machines were 80% idle. Three were full, and the worst that we looked at had 4,428 connections, with a third of its samples in TLS.

## Causes

1. **The gateway.** Each zone's last node by name took every request from another zone. Its two stand-ins were the nodes before it by name, and so on the same core. The sixteen top relays likewise shared six machines.
2. **A slow relay suspected its children,** and went round them: to their children, and then to each task's other replicas. Each detour was a handshake, so it grew slower.
3. **A planner that was cut off probed all 600 partitions,** with 10 kB of padding on each link, itself and through three witnesses, four times a second if it could. Its own zone needed no gateway and the witnesses' were others, so the verdict was true, and kept itself so.
4. **After the power cut,** a node whose gossip partner was late called a random member, once a second. One machine had links to 336 others. We found that by counting sockets and reading the code, and did not isolate it.

Thirty machines had shown none of this: there a gateway had ten machines behind it, and here 163.

## Fixes

| Change | What shows it |
|---|---|
| No gateway; relays on separate machines | With only this and the next two, the cluster came through a power cut without a stuck machine. But a pin still took 5 to 7 s, which led to [direct calls](../decisions/direct-calls.md) |
| `DetourBudget`: a relay calls at most 24 nodes off its routes. The root goes round a relay that came back empty | In one process, a relay that hears nobody calls at most 26 nodes, and the pin is whole |
| A zone whose top relays are mostly silent is asked last | Not measured by itself |
| A large cluster probes at most eight partitions in a round, with two witnesses | Before it, a machine that was recovering got three probes a second |
| In a crowd, one stranger in twenty rounds, unless it refuses the connection | Not measured by itself. The second run had thirty, and no exception; that would have left a cluster with nine nodes in ten dead without news for minutes |

With all of them and direct calls, the same cluster was healthy after 64 s.

**Costs.** A pin crosses into a zone sixteen times, or once for each node, and no longer once. A planner of a large cluster learns that it is cut off from a sample, and so lists at most eight partitions.

## Also found

Ninety seconds into the backfill, a new leader of the catalog weighed the growing partitions and moved 374 groups. The copies chased checkpoints that kept being replaced, and some ran for ten minutes. `SizeSurvey` now moves nothing by size until two surveys agree.

## Wrong guesses

- That the first packet to a peer, which this network can delay, was the cause. New connections took 30 to 140 ms.
- That the status called every node from the seed. It has a tree of its own.
