# A stampede on the catalog

> Every node looked for the catalog's leader several times a second, on every member, so the catalog could not start

**Seen** [on 99 one-core machines](../decisions/one-core-machines.md#what-failed) with TLS: no plan for 170 s after a power cut, and writes that waited 38 s for the loss of a zone.
Each of the catalog's three members on one core had accepted over 31,000 connections.

**The cause** was how often a node called, and whom. Up to four of its tasks each asked all five members every 250 ms. It pinged each slow one five times a second, and doubted its map every second, which was one more call to a member.
A call that timed out lost its connection, so the next began with a handshake. Any member's load thus grew with the number of nodes, and with its own slowness.

## The budget at 3,000 nodes

A handshake took a seed 2.2 ms of its handshake threads, on average over 23,000, most of them resumed. The rates of calls before the fix are read from the code.

| While there is no leader | Before | Now |
|---|---|---|
| Calls a second to a member on one core | Up to 48,000; 3,000 handshakes alone are 7 s of its core | Under 20, at most 0.04 of the core |
| Calls a second to a seed | The same | About 600 |
| Handshakes a second with a seed that is too slow for its callers | Thousands, all thrown away | 300, or 0.7 of a core, and each may take 10 s |

## The fix

It applies above 64 nodes, and smaller clusters behave as before. Its unit is the *spacing*, a millisecond for each node.

- **All of a data node's calls share one search for the leader,** half a spacing after the first failure, and then one and two spacings apart, with jitter (`CatalogBackOff`). A slow leader is pinged once a spacing.
- **The search, doubts of the map and starts go to the members that are reserved for the catalog,** if there are any. About 64 nodes a second take their doubts or greetings there.
- **A leader that is not reserved is left alone** for ten spacings, and ten seconds at most, so that it can hand over.
- **A handshake that outlasts its call goes on** for ten seconds, and further calls to that node wait for it (`SlowHandshakes`).

Reading [the handover](catalog-on-a-small-machine.md) also showed that it came only after the catalog's members matched the map. After the loss of a zone they may not for minutes. It now comes first.

## The trial

Does a catalog with three members on eight cores, and two on one, recover under 3,000 callers with TLS, after a power cut and after the loss of its leader's zone?
Two cores cannot run so many callers beside the catalog, and a hundred machines have a tenth of them. So nine machines in three zones ran real nodes, and three others each played a thousand: the real transport, start, gossip and client of the catalog, with no replicas and no tree.

| Run | Result |
|---|---|
| A power cut; a member on one core stays away | Every caller had made its commits after 48 s. The other such member accepted 672 connections |
| 1,500 callers then mark every 0.3 s | Marks waited up to 14.6 s, and the leader changed. It takes only 1,024 commands at once, and the refused ones back off. That limit is now 2,048 |
| The leader's zone is cut off, and 1,000 callers mark | The longest wait was 4.6 s. Then 1,500 to 2,300 marks a second, in 0.1 to 0.4 s |
| The zone returns | Its seed had its seat again after 20 s |
| A second power cut, with the seeds logging at the debug level | **Only 57% were through after 64 s.** For 25 s nine greetings in ten timed out on the cold seeds, and were repeated at once |

All those were without `SlowHandshakes`: we had guessed that fewer calls would be enough.
So the same rig was asked once more: with it, do cold seeds come through the callers that are already waiting for them?
After two such power cuts every caller was through in 44 and 56 s, and the catalog ran after 18 and 33 s. It waits for a member on one core to start. With the higher limit, 1,500 callers' marks waited at most 0.9 s.
Each run was made once, and the second rig had other machines.

Tests: `CatalogBackOffTest`, `NodeTlsTest.callsWaitForASlowHandshakeAndBeginNoOther`, `LeaderReconcilerTest.theCatalogIsHandedOverThoughItHasDroppedAMember`, and one each in `MapCacheTest` and `BootstrapTest`.

## Settling

On 99 machines with all of that, the loss of a machine and then of a zone refused no plan. Writes waited up to 26 s; three partitions had lost two replicas, and were rebuilt.
After a power cut the catalog ran in 27 s, **but the first plan still took 174 s.**

- A typical machine had no idle time for 110 s, and the three that we traced for over 200. Their warm-ups ended at about those times. Summaries that the cut had damaged were being made again, and the planners probed with five pins a second.
- Seven of fifteen refusals called a planner cut off: its one pin of all the partitions lost a few, which a witness then pinned alone.
- One partition had all its replicas on those three machines. For a minute each took itself for the only survivor, and reported nodes that were only slow.

So for 150 to 300 s after a restart, a node of a large cluster does none of that work, and a survivor waits the whole repair delay (`Topology.isSettling`). A planner of such a cluster also pins twice before it calls itself cut off.
A Raft connection under TLS now gets up to ten seconds on a starved machine, in a cluster of any size. Two of the three machines were accepting up to fifteen connections a second; we did not learn on which port.
These causes are read from logs, with no profile, and no change was measured by itself.

**In a backfill on 498 machines,** the planners took themselves for cut off, and stayed so. In that state they probed all 996 partitions without pause, and some pin always failed.
A planner of a large cluster now probes only those that it lacked, or that plans have missed. That change has not run on separate machines. Test: `CutOffDetectorTest`.
