# Where a plan's time goes on one-core machines

> A trace on 24 real machines in three zones

**The question.** [On 99 machines](three-zones-run.md) the last step took 0.5 to 2.1 s, where its trips and its compiled work add up to 0.3 s. One plan kept about the greedy radius, and the backfill took 175 s.
The logs of that run time no query. The rig on 32 cores cannot say why: its JVMs share their cores with the planners and the relays, and have no network to feed.
So: on a machine with one core and three data nodes, what uses that core during a backfill and during a plan? Eight such machines to a zone give a tree with an inner level, if its fan-in is 6.

A second run of that size asks what is left once the collections and surveys are gone, and where the time goes when a machine or the planner is killed.

A third, on twelve machines, asks how long one core takes to backfill a partition of 56 million drops, and why both other machines of a partition starved for seconds after its leader was killed.

A fourth, on 24 machines, asks whether keeping connections ends those stalls, and tries the faults of the large run.

## On 99 machines

The question there is whether these gains hold with four times as many machines to wait for, and whether the scripts for a thousand work. The targets are stated for that size.
