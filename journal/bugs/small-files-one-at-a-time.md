# A replica copied hundreds of small files one at a time

> K51

**Found** by a developer, when 90 files took 65 s. `FaultsIT` showed it again on an overloaded machine: a replica was still copying a checkpoint of about 200 files 63 s after the faults.

**Cause.** Pins keep old runs, so a checkpoint can have hundreds of small files. Each cost a round trip and a sync, in turn, and the copy slept between them to yield to plans.

**Fix.** `CatchUp` fetches the files of one piece six at a time, without yielding. This comes from work that was not released (6d3754e8).

**Cost.** Those files compete with plans for the disk. The gain was not measured by itself.

**Test.** `CopyQueueTest.theSmallFilesOfACheckpointAreAskedForSideBySide`.
