# Keeping the fixes of unreleased work, and not its features

> Costs, look-ups, territories, reports, what-ifs and new mixes of rules are in the history, and in no release

**Problem.** The work after 0.4.0 mixed seven fixes of losses and wrong answers, and much speed work, with about 24,000 lines of features. Release 0.5.0 is for fixes alone.
That work's own commits, which ended in aa8276d6, were lost. Its files were recovered, and the commit "Bring back the work of aa8276d6" has them all. So commit ids in the entries of that work name nothing here.

| Option | Verdict |
|---|---|
| Pick the fixes' commits | There were none left to pick |
| Hide the features' options and routes | It would ship 24,000 lines that nothing runs, and their stored formats |
| **Restore each file, or each hunk, that only a feature needs** | Chosen. It is one commit, "Take the unreleased features out", which can be reverted |

| Stays | Goes |
|---|---|
| Every fix in partitions, stores, membership, the tree and the map | [Mean and cost](least-cost.md), [look-ups](look-ups.md) and their leases, [territories](territories.md), districts, reports and printing |
| [Fetching in order](fetching-in-order.md), [the last step](last-step-at-scale.md), [the rim](rim-drops.md), [the forecast](summaries-during-a-backfill.md), [direct calls](direct-calls.md) | [What-ifs](what-ifs.md), the ladder, and warm starts for a radius |
| [Verifying in blocks](verifying-in-blocks.md), [quicker starts](starting-commands.md), and [`assign` on all threads](assigning-rows.md), for CSV | [Mixed rules](mixed-rules.md). A cover's trips are shortened as in 0.4.0 again |
| [Files that were refused though sound](more-ordinary-files.md) | `assign` to Parquet or from a cluster; the AWS SDK's default credentials; Python's `assign`, `verify` and `compare` |
| [The recorder](recording-with-shards.md), without those features | `Settings`, which changed the library's `Question` |

The journal keeps the features' entries, for when they return. Where an entry of that work says "0.4.0" or "level 7" of its own changes, read 0.5.0 and level 8.

**Two faults of that work showed meanwhile.** It took level 7 for unreleased. So it sent the rim's query to nodes of 0.4.0, which refuse it on the sphere: that now waits for level 8.
And it added `isFirstInZone` to the start of a helper's search by editing a released sample. The field is optional now, and the sample is as it was.
