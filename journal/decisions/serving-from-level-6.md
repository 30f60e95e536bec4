# Serving only from format level 6

**Problem.** About forty comparisons kept a cluster serving at levels 4 and 5: in backups, purges, removals, loads, road maps and the chain of plans. Every new feature would have had to be built for those too. Only a rolling upgrade from 0.3.0, level 6, is promised.

**Decision.** `OLDEST_SERVED` is 6, and those branches are gone. A cluster of levels 1 to 5 still opens after a full stop, and raises its level.

The comparisons had a second job, which was easy to miss: background tasks start before the level has risen, and some relied on them.

| Option | Verdict |
|---|---|
| Rely on the general check, which keeps an entry above the level out of every log | It does not cover the backup store or the files of summaries, and every refusal would be logged as a failure |
| Assemble the services only once the level has risen | The replicas and the status need half of them before that |
| **One gate, `Topology.onceServed`, around each task** | Chosen. Until then the status gives the reason, in place of looking for losses |

**`depot.legacy`** has the remaining questions about levels below 6 (`OldLevels`), and `Level4Subject`. `LayersTest` lists its callers, and searches the sources for any other such comparison. It is smaller than was hoped:

| Expected to move or go | What we found |
|---|---|
| Setting fences, `FencePromise`, and the lab's model of them | **Clusters of level 7 use them.** A group adopts its witness only once every member has answered. On real processes, three nodes lost one and gained two planners: the dead one was fenced, and a second replica then restarted and took writes. With no fence that start would wait for the dead node. And 0.3.0 can leave a fence on disk, so starts must honour one in any case; only about 130 lines set them |
| `EntryRules.ORIGINAL` | It is also the rule of every entry with no wrapper, and its branches are single lines within the store's methods |
| Old decoders | A batch or segment without weights or dates is still written in format 1, and the manifest's formats depend on what a partition has applied |
| That only a start and a restore call `legacy` | A series whose last plan is from level 4 is looked up by its old name when its next question comes, which may be months later |

Fences could go if a group adopted its witness beside a silent member. That is a change of the protocol, and needs the model first.

**Tests.** `StoredSamplesIT` opens the disks of levels 1 to 6. Three tests that ran jobs at a lower level were deleted. `ShorterTripsTest` had used level 4 to get a plan without shortened trips, and now withholds the counted cells.
