# Suspicions about the planner and the tree

The items under "Suspected" in the reviews of the planner, the discs and the tree, and what became of each.

| Suspicion | Outcome |
|---|---|
| `--max-moved` does not count closed sites | [Shown and mended](closed-under-a-limit.md) |
| A site counts as unmoved beside *any* starting site | That is the documented meaning. A randomized test also counts the starting sites that are left, and after the fix above found no plan over its limit. It is not proved that two sites never crowd one |
| The verifier may be slow on a true certificate in four dimensions | [Shown for made-up ones, and open](clumped-rows.md) |
| Two plans on the real clock ran 10 to 13 s late | Not settled. They did not recur then, nor in new runs on the real clock |
| `--radius` in four dimensions spent 8 to 18 s on its first cover | Mostly [time in k²](work-in-k-squared.md), now mended. On a million drops and three busy cores, covers of 821, 7,627 and 44,963 sites take 0.5, 1.3 and 5.3 s, which is no worse than linear |
| With k = 20,000 a plan of one second takes several | Still so: 3 s on a map and 7 s in four dimensions, on a million drops and three busy cores. Most of it goes to the audits and repairs that the guaranteed factor needs, which no time limit may cut short |
| `Patch.cutAcross` may recurse without end | It no longer recurses, but moves the cut to the next smaller number. It has no test |
| A question with several values of k has no standby | [Shown and mended](standby-for-a-curve.md) |
| A factor of 2.06 round a pole, with k = 2,000 | No wrong answer, since it is within the guarantee of 2.1. Not run again |
| Nothing limits the results in flight on an inner node | [Shown and limited](replies-in-flight.md) |
| `NetCache` holds 256 MB outside the planner's shares | [Mended](nets-beyond-a-slot.md) |
| Merges stop while a removal waits for disk space | [Shown and mended](merges-behind-a-removal.md) |
| Two partitions with no leader hold all of a node's 384 batches | [Mended](batches-for-a-leaderless-partition.md): such batches wait before they take a place. Those that had one when the leader was lost keep it for up to 8 s, once |

## Tests that were compared or replaced

- The review's test for TR1 passes. It depends on timeouts of 2 and 5 s, so it is not in `./check`. Ours showed that every available partition is asked, but not that it reaches the cut while the others never answer.
  `PinsBehindUnavailablePartitionsTest.aPinKeepsEveryAvailablePartitionThoughTheOthersNeverAnswer` now does.
- `AggregationTreeTest` slept before it woke paused nodes, and now waits until a hedge has reached another replica. For a slow query it waits for the same second, and then for more rounds of the root.
- `PartitionClientTest` slept for 300 ms, a dozen tries at a hedge, and now counts those tries.
