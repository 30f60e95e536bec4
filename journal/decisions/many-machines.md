# What many machines showed

> Three partners to gossip with, a map that is seldom saved, and a status through aggregators

**The problem.** Nothing had run on more than nine machines, and a run on a thousand can be afforded once. So we read the code for
anything that grows with the cluster, and then stepped up. Every machine has one core and 4 GiB, but for three planners; their
processors differ by up to a factor of two, and their network costs processor time. [docs/performance.md](measurements.md#separate-machines)
has the figures, and [lab/fleet](../../lab/fleet/README.md) the commands.

| Step | Data nodes | What it showed |
|---|---|---|
| 10 machines | 30 | Nothing broke. A plan costs 0.5 to 0.9 µs a drop to verify |
| 100 | 300 | A repair chose a dead machine. The radius grows with the number of drops |
| 333, nine nodes to a core | 2,997 | Saving the map, slow peers and asking for the status each contributed to a collapse |
| 1,000 | 3,010 | Nothing broke. The factor missed 1.12, narrowly without a loss and by 0.027 with one |

The third step was the most useful. It has the full number of nodes, partitions and levels of the tree at a third of the price,
and it overloads every machine threefold, so whatever was near a limit went over it. We stopped it at 8 of its 12 billion drops, and did not verify its plans.

## Whom a node gossips with

| Option | Links in use by n nodes | A change reaches 1,000 nodes in |
|---|---|---|
| Anyone, at random, once a second (before 98fbaef) | all n², in time, and a new connection for every call | under 12 rounds |
| Three partners, all told at once (98fbaef) | 3n | under 12 rounds, at three calls a round while the map changes |
| **Three partners, one a round** | 3n | under 12 rounds, at one call a round, or a quarter when nothing changes |

The rounds are those of `MapCacheTest`. Partners drawn at random and kept were weighed and not built: after a long network partition each side would
have replaced its partners from its own side, and the two would never meet again. The next node on a ring needs no memory, and the
side that kept the old map still points to the other side. With partners, a data node on 100 machines held 9 to 25 sockets.

## Saving the map

With 2,997 nodes the cluster joined in 90 s, and then would not settle: 45 s after the partitions were placed, 846 of 999 showed no leader.
Every group that is founded changes the map, and every node wrote the whole map to disk, as compressed JSON, each second in which it had
changed. That was 48 of 118 samples of a node's profile. The busy nodes lost elections and were reported silent, which changed the map again.

A map is now saved at an interval of one second for every hundred of its records: each second in a small cluster, and every 40 s there. No promise rests
on the saved map, since any disk may be old. With that alone, 185 and then 100 groups had no leader at a time, under a backfill. The rest was leaders
that stepped down because a peer was slow; see [Ratis's settings](ratis-settings.md).

**Wrong guess:** that the catalog would be the bottleneck, with 3,000 nodes joining through one log. A seed's processor use stayed near 4 of 8 cores, and the
nodes joined as fast as their JVMs started.

## The status

`GET /v1/status` called every node from one. On the overloaded cluster it took 40 s, called up to half of the nodes unreachable, and broke the links
of the machine that asked, which also led the catalog. Over 64 nodes it now asks about √n aggregators, which each ask √n.

## A repair onto a dead machine

We destroyed four of 100 machines at once. Two of their twelve replicas were first sent to *another node of a destroyed machine*, and came back
20 to 40 s later than the rest. Such a node has just been relieved of its own replica, so it is the least occupied of all; and no leader reports a node
that holds nothing. A tie-break for the least occupied machine, added that day so that each machine leads one partition, made it worse.
Now a machine on which any node is away comes last.

## Keeping the tree's links open

Above 256 machines, the first packet on a link that has been idle for half a minute can take seconds on this network. The first planner sends an empty request down the
tree every ten seconds. A node's place in the tree follows from its name, so these are the links that the next plan uses. We did not measure a
plan without it.

## Verifying twelve billion drops

One 32-core machine would need about five minutes for each plan; 989 machines took 90 s for thirteen. The verifier's state is a count and a radius for each site, and a bit for each row of the certificate,
so any number of verifiers can each see a share and one can join their `PartialVerification`. The shares are cut from the list of chunks, and not by partition,
so they are equal and can be given to whichever machines survive. `VerifierTest` checks every false plan both ways. On ten machines we also
withheld one share, and the verdict failed.

## What we would try next

- **The factor with a machine lost.** Each inner node of the tree finds out for itself that a node is silent. A request could name the nodes that the root already suspects.
- **More audits.** Every leader is sent all 2,000 sites, though a region needs a few dozen. An inner node that knew its subtree's box could prune them.
- **A planner without drops of its own** has its dry run before the cluster has any, so its first real plan pays about half a second for cold code and for finding the scale.

**Wrong guess:** that the ten-second factor measured on 100 million drops would carry over, since the wait does not depend on their number. The problem itself changes with them.
We learnt it on 1.2 billion, and should have tried a dense workload first.
