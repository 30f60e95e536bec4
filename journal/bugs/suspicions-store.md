# What was suspected in the store

> no ids

These had no ids. Each was suspected by a review, or by the author of an earlier fix.

| Suspicion | Outcome | Test |
|---|---|---|
| Merges stop while a removal waits for disk | **True, and mended.** Every flush added a run, and a leader refuses batches at 200. The runs after the newest pending removal are now merged meanwhile. No removal's merge can end among them, so ranges stay nested | `StoreLimitsTest.newerRunsAreMergedWhileARemovalWaitsForDisk` |
| Each pin between two removals keeps a whole copy for 15 minutes | **True, and mended where it harms.** Once the disk has less free than the partition takes, a pin from before a removal is dropped after one minute unused. The cost: verifying such a plan may then get 410 sooner. A backup keeps its pin by using it | `StoreLimitsTest.copiesThatPinsKeepBetweenRemovalsAreGivenUpOnceTheDiskIsShort` |
| The end of a restore does not check the list of loads | **True, and mended.** If the restore had been ended by hand, or was of a backup that differed only in its loads, `--resume` exited 0 without them. The command now lists them, and fails if one is missing | `RestoreCommandTest.aRestoreThatLacksALoadOfTheBackupFails` |
| Nor the file of erasures | **True, and harmless.** The command checks its hash, and ends the restore only after every page is acknowledged. If records are missing all the same, a retraction is refused, and never takes a wrong drop | `ErasureHistoryTest` |
| The level guard on restoring erasures can be passed | **No way was found,** by reading. The level is read after the restore is opened and never falls, so a stale answer only leaves the records out, with a warning. A backup that a mixed cluster pages partly from an old node lacks pieces or times, and each lack refuses the retraction | `RestoreCommandTest` |
| A node that said "full" and then died blocks new loads | **True, and mended.** Its answer held until it returned, however old. It now holds for a minute. The cost: as for any silent node, loads may then be opened that it must replay | `LoadRoomTest.aFollowerThatWasFullAndDiedStopsThemOnlyForAWhile` |
| A page of `/v1/loads` ignores senders | **True, and mended.** It could hold over 300,000 senders. A page now ends at about 20,000 loads and senders, and each partition's answer is cut to 2,000 as it arrives | `LoadRoutesTest` |
| Many pending erasures need memory that grows with their square | **Mended with [ST2](erased-polygons.md):** each polygon is indexed once | `StoreLimitsTest.aMergeIndexesEachPendingErasureOnce` |
| A node that joins in a purge's first seconds is passed over | **Mended with [KL12](purge-passed-over.md):** a purge ends after two clean sweeps over the same nodes | `PurgeCommandTest` |
| A polygon with an edge on longitude 180 leaves a drop at -180 | **No bug.** As in GeoJSON, a polygon bounds the coordinates as they are written, for erasures, scopes and the verifier alike. docs/reference/api.md now says so | |
