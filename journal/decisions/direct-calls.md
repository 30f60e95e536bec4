# A large planner calls the data nodes itself, and hedges the last of them

> On 491 small machines a pin fell from over 5 s to 1.0 without relays, and to about 0.5 with hedges of the tail

## The problem

With [the relays mended](../bugs/relays-at-fifteen-hundred-nodes.md), a pin of 1,514 shards still took 4.8 to 8.3 s, and no survey ended within its 2 s, so no planner ever rehearsed.
Half of the machines had answered after 0.6 s. The relays were among the fullest machines: a relay has a third of a core, decrypts sixteen replies with code that is not compiled yet, and delays all thirty nodes below it.
Meanwhile five planners of eight cores were 85% idle. [The tree had beaten a flat merge](tree-against-flat-merge.md) among equal machines.

## Options

| | Result |
|---|---|
| Relays that give up early, and leave all hedging to the root | Not built. It would cancel slow work that no replica can do faster |
| A planner in each zone as its gateway | Not built. It adds a hop, and leaves the small relays below it |
| **No relays below a planner of four cores or more,** up to 512 nodes for each core | Same cluster, same data nodes, three minutes later, planners restarted: a pin took 1.0 s, an audit 0.73 s and a survey 0.7 s. Machines were also warming up meanwhile, and probes had been thinned, so not all of that is this change |
| **Hedge the last 6% of over 100 tasks** at 1.2 times the time of the rest. A pin that goes to a follower names its leader as a suspect, and so is settled by two replicas | See below |

Before the hedges, nine machines in ten answered an audit within 0.1 s, and the last after 0.5 to 1.0 s. It was nearly always the same few hosts. The old rule, 0.3 s plus three times the median, seldom fired.

| One warm plan of each run | Direct | Direct, with hedges |
|---|---|---|
| The first pin; the final pin | 0.76 s; 1.9 s | 0.39 s; 0.61 s |
| Audits during the search | 0.52 to 1.01 s | 0.14 to 0.33 s |
| The final audit | 0.74 s | 0.32 s |

The second run had other machines, which ran a fixed loop in 117 ms against 163, and had not been restarted. So this overstates the hedges; we did not run them on and off on one cluster.

## Costs

- An audit moves 17 MB through the planner, since each node gets all the sites. A planner keeps a link to every node, and its pool now follows its heap.
- Each data node answers every planner's keep-alive and survey itself.
- Relays remain for small roots, such as a data node that exports, and for more than 512 nodes a core. Those are as slow as before.
- Background surveys and pins now wait 8 s, and not 2.
