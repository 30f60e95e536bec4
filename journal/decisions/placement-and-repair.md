# Placement and repair without heartbeats

> Gossip of differences; Raft's own heartbeats notice a failure

**Problem.** Three copies must return with no operator, on 3,000 nodes whose catalog runs on five small machines. And promptly:
a restarted replica needs all its peers, so a dead member that stays listed turns the next restart into an outage.

## Spreading the map

| Option | Cost of one change at 3,000 nodes |
|---|---|
| Every node polls the catalog | 3,000 calls a second on one core, change or no change |
| The catalog pushes the whole map | 50 KB (measured, gzipped) to each: 150 MB from one node |
| **Gossip of differences** | 353 bytes to each (measured), and one call a second from every node; [since then](many-machines.md) a quarter of that |

Each record bears the epoch of its last change and none is deleted, so a difference is a filter and nobody keeps a history.
In a simulation of five trials, push-pull reached 12 nodes in 4 rounds, 200 in 7 or 8, and 3,000 in 10 or 11. Ten seconds is
fine for a hint, but slow for a move, so the nodes that a move concerns are told directly.

## Noticing

Raft's own heartbeats already tell a leader who is silent, so that is the only failure detector. A leader reports a node once,
the catalog marks it away, and all its groups are repaired. A node that finds itself marked joins again. A node whose disk
has failed still answers, so it reports itself.

- *A wrong guess: that any group's silence should get a node replaced.* With 150 groups a node, `--repair-after 10` and a machine
  at a load average of 200, a node that was merely the slowest to start was reported twice, and about 25 of its replicas were moved
  away and then moved back. A leader now goes by the *shortest* silence among the groups that it shares with the node.
- A leader that wakes from a pause finds everyone silent, so the last three seconds of a silence must pass while the leader is running (`ReplacementTimer`).

## Moving

The catalog holds only `replicas` and `target` for each group. Whoever leads the group makes its membership equal the target,
and says when it is. There is no list of steps to resume, so a crash at any point needs no code. Two rules keep stale maps
harmless: a leader confirms the record through the catalog's log before it acts, and a replica is deleted only when both the
map and the group's leader have no use for it.

The policy (`PlacementPolicy`, `ReplicaMovePlanner`) is a pure function that the catalog's leader evaluates outside the log. Inside, any change to
it would alter how old entries replay. Rendezvous hashing would need no stored placement, but at one replica a node it leaves
a third of the nodes empty, and it ignores `--home`. Assigning each replica to the least occupied node is even to within one replica and one
leader for every shape in `PlacementPolicyTest`. It needed a last pass: the final partitions may find the emptiest nodes already
among their own, which left a gap of two and a copy just after founding. For 3,000 nodes and 1,000 partitions the first
placement takes 0.54 s of CPU, and the repair of 1% of the machines 33 ms.

The throttle is for each node (four repairs, or two rebalancing moves) and not for the cluster, so repair gets faster with
size. Groups without a majority are skipped, or their hopeless moves would fill it.

**A second wrong guess: that the catalog's size could be fixed.** With five members on five machines, a dead one had no
replacement and stayed listed, so each later restart cost the catalog another member for good; and no node could be drained.
The catalog now drops a member that nobody can replace, down to three, and grows back to five when it can.
