# A sealed shard that is too large for its disk is purged run by run

> Pending removals are applied to one run at a time, and stay pending for the others

## The problem

A removal is applied by merging every run that it takes from, which needs their size in free disk. A partition of 0.3.0 may fill most of its disks, and is sealed as it is. It could then take no erasure, and no purge could end.

## Options

| Option | Result |
|---|---|
| Move its drops into the children | A second kind of split, with its own protocol |
| Merge the removal's run backwards, one neighbour at a time | Each step is larger than the last, and the last is the whole shard |
| **Rewrite the oldest run in place** | Needs room for one run. A reader hides an erased area anyway, so a run that lacks it already reads the same |

## The design

Only if the whole merge does not fit, the shard is sealed, and a purge or a reader waits:

1. `RunRewrite` writes the oldest run without what the pending removals take from it, and empties the runs of the retractions among them.
2. Each removal notes how many drops it has taken (`takenEarly`), and that it takes no more from there. Its answer to a repeat stays the same.
3. No version before those removals can be read any more. A purge gives them up in any case.
4. The last runs fit, and an ordinary merge ends it.

All this is the replica's own, as merges are. `RunByRunTest` has room for two of eight runs, adds removals and restarts between the steps, and compares every version with a store that has room.

## What it does not do

- The largest run must fit. Runs are tiered by size, so it may be half of the shard.
- The retraction of a batch from a backup in files is of no known run, and waits for room for the whole merge.
