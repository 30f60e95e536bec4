# Fixed relays, and hedges that cannot feed on themselves

> Over 32 data nodes, the tree follows from the members alone; slow nodes are waited for while most are slow

## The problem

On 30 machines of one core (90 nodes, TLS, three zones, five planners, 120 shards), 7 plans of 8 were refused after a backfill. The machines stayed 80 to 95% busy with no client, at 8 calls a second a node.
45% of one node's samples were in handshakes. In 36 s it had 286 timeouts of `tree.gather`, 254 failed pings and 120 connect timeouts.

From the code, the tree fed that in four ways:

1. A group's head was the first node *that had a task*. So each subset of shards, and each turn of background work, had other inner nodes and needed new links.
2. Any call of over 100 ms got a ping, on a second connection. A ping of over 300 ms made its node suspected.
3. A suspected head's whole subtree was then sent again under another head, over new links. That held for background work too.
4. A slow pin asked all replicas if *any* was suspected, even a follower of a leader that answered.

## What changed

| Change | By itself |
|---|---|
| `RelayTree`: each zone's data nodes form a heap by name, with one gateway. A caller takes the place of a relay that it avoids | On 60 nodes in one process, a whole query and 30 partial ones on rotating replicas use 59 links, where they used 178 |
| While most first calls are under way, pings wait 1 s, and only a node that has failed is left | With every child paused, no further node is called |
| Background work pings after 3 s, leaves only failed nodes, spreads no suspicion, and retries after 2 s | Not measured |
| `HedgeBudget`: hedges of live nodes may add a tenth of a node's tasks | Not measured |
| A slow pin goes to the replicas only if its leader is suspected or unknown | Not measured |
| Every planner keeps its links open | Not measured |

**Costs.** A query of a few shards passes every relay on their paths, where it went straight to them. A planner that is a relay too has twice the children. A paused node is left only once half the calls have ended, or its ping has failed.
A member that joins or leaves shifts its zone's heap.

## Not chosen

- **A flat tree** has stable links too, but [its root merges everything](tree-against-flat-merge.md), and has 3,000 links.
- **Fixed relays at any size.** A small cluster would pay a hop through a gateway that has no task, and can keep all its links open anyway.
- **Waiting only while most children are suspected.** That was the first version. Suspicions come one by one, so up to half the subtrees would be repeated before it applied.
