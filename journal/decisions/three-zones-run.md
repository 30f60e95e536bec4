# The main job on 99 machines in three zones

> What the rehearsals, the shorter last step and the workers give on separate machines

## The question

On 32 cores, the three-zone rig has a dozen JVMs that compile the same code side by side, and its relays share their cores. It cannot tell these apart from the product:

1. With 300 nodes, TLS and one-core machines whose network uses that core, is the first plan warm, and are plans on time? Release 0.1.0 proved 1.38 at first, and was up to 3 s late.
2. Do [workers](search-on-workers.md) gain once each has a machine of its own? On one machine they lost.

The targets are stated for about 100 machines, and a zone must have about 33 for the workers, so no smaller cluster answers both.

## The answers

One run, near a623b218, with seed 80201. Two-second plans proved 1.49 to 1.63 in 2.0 to 3.6 s, and those of no seconds took 1.3 to 2.2 s.
With a machine killed a plan took 10.8 s, and with the planner killed it proved 1.087. [A later trace](one-core-machines.md) explains most of this.

1. **The first plan is nearly warm,** at 1.069, and later ones are on time at 1.058 to 1.061. The last step took 0.5 to 2.1 s, where 0.4 s is the aim, so short plans still hardly search.
2. **Workers do not gain, and stay off.** After all nodes were killed and started with them, seven plans proved 1.071, 1.127, 1.071, 1.063, 1.063, 1.063 and 1.070, in 9.2 to 10.5 s. The fourth and fifth were verified. A plan sent about 3,000 steps in 150 to 220 MB. The two series were not interleaved, and the second had more late drops.

Not explained:

- The third plan proved 1.454, with about the greedy radius, so the annealer's sites seem to have been lost or refused. A smaller trial gave 1.28 once.
- The backfill took 175 s, against 103 s for release 0.1.0. Rehearsals share the one core, but no run was made without them.
- One machine's `generate` gave up when a connection to its own node timed out. The first seven plans lack that share, so the seed cannot verify them.

## The release before

Release 0.1.0 on 99 machines, in zones 40 to 60 ms apart, with TLS and no AOT cache. They held 667 million courier-dense drops, which took 103 s to ingest.

| Plans, in order | Factor | Wait, s |
|---|---|---|
| A first plan, half a minute after the backfill | Refused | 9.9 |
| Three of ten seconds | 1.380, 1.161, 1.089 | 10.4 to 11.9 |
| Of 0, 1 and 2 seconds | 1.69, 2.01, 2.03 | 3.5 to 3.8 |
| Six more of ten seconds, beside a lost machine and a lost zone | 1.068 to 1.081 | 10.6 to 13.0 |

The last step of a plan took 1.5 to 3.7 s, so a short plan has no time to search. When a zone was cut off 30 s after a machine was lost, plans were refused for about a minute.
Small batches took 63 to 122 ms at the median, and up to 1.1 s at the 99th percentile.
