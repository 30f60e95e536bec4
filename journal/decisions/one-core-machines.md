# Where a plan's time goes on one-core machines

> A trace on 24 real machines in three zones

**The question.** [On 99 machines](three-zones-run.md) the last step took 0.5 to 2.1 s, where its trips and its compiled work add up to 0.3 s. One plan kept about the greedy radius, and the backfill took 175 s.
The logs of that run time no query. The rig on 32 cores cannot say why: its JVMs share their cores with the planners and the relays, and have no network to feed.
So: on a machine with one core and three data nodes, what uses that core during a backfill and during a plan? Eight such machines to a zone give a tree with an inner level, if its fan-in is 6.
