# A removal's condition is in its log entry

> RM1, RM2, RM5, LD8: a limit that the shards use up in turn, a revision for resuming a retraction, and a guard on the total

**The problem.** A removal was checked in one step and made in another. [An erasure](../bugs/erasure-beyond-its-count.md) that had counted 5 drops took 50,005, and [a late retraction](../bugs/late-retraction-after-a-closing.md) undid a closing.
Both conditions now wrap the entry, as a `ConditionalCommand`, and the log checks them where it applies it. In one shard that is all. The options below were weighed by reasoning, and only the chosen ones were built.

## A limit for many shards

Shard 0 must have the erasure before any other, so by the time that a leaf finds too many drops, others may have lost theirs.

| Option | |
|---|---|
| Take only the drops up to each shard's counted version | No run knows which batch a drop came from |
| Hold the leaves' batches, count, and then erase or release | All or nothing. But it needs a second walk, holds that survive restores and late copies, and a test of every batch against the polygons |
| A limit for each leaf | Parallel. But a slack of 995 over 43 shards is 23 each, so one ordinary batch would stop an erasure whose total is small; and a leaf that splits meanwhile has no limit for its children |
| **One limit, which the shards use up in turn** | Chosen. It stops only if the true total is too large, and shard 0 stores one number. A shard that has made the removal answers with what it took, so a repeat and the `WalkKeeper` work out the same limits |

**Cost:** a commit for each shard in turn, where there was one for each level of the tree. Dry runs, retention and restores have no limit, and stay parallel.

A shard that is over the limit **of an erasure** takes nothing, and notes that in the erasure's receipt. Without a receipt, a late copy would take later drops once a second erasure had made room. The walk goes on, and every repeat gets the same 409.

**An expiry** has no id to use up, and shard 0 refuses its months from then on. It stops at that shard, and stays unfinished in shard 0 with its limit, until a request confirms the new total.
The first design ended the walk instead. The recovery after a restore or a loss takes shard 0's month to every shard, and would have taken the rest unasked. A backup in files has no unfinished walks, so its restore still does.
For the same reason the repeat of an expiry is no longer exempt from the guard: it is judged by all that its month takes, before and now.

## The total

| Option | |
|---|---|
| Only the clients judge it | curl and the Java client stay unguarded |
| Any total over 1,000 needs its count | With 600 partitions, a request for 2 drops would have to count them all |
| Each partition gets its share of the 1,000 | No counting, but 5 drops of a small partition would need a count |
| Every request counts every partition | 360,000 counts for a pass over 600 partitions, and none while one is down |
| **A request counts them all only if its own part is not negligible** | Chosen. A part is negligible up to 500/P drops, or 0.5% of its partition. If all are, the total is at most 500 + 0.5%, and so is not large |

So before a script's first refusal, negligible parts may have gone. An expiry closes months for good, so it asks the others whenever it would take a drop, and is refused if they all answer and the total is large.
A dry run's `needsExpect` covers the total, so the clients of 0.4.0 are guarded unchanged. Our own count every partition anyway. They send `atMost`, which spares the node that work, and shares out what the total may still grow by; without it each partition could grow to 1,000 after the count.

## What stays outside the log

The revision of an erasure is still checked by the leader, under a lock and after a pin. [Equality](../bugs/erasure-at-a-higher-revision.md) needed no stored field, and the fence must stay for clusters at level 7.

**Tests.** `ConditionalRemovalsTest`, `GuardedRemovalsIT`.
