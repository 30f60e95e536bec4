# An unreadable block of a road map counted as a copy

> RO4

**Found by** an independent tester of roads.

**How it showed.** A block whose reads failed was never copied again, and the status stayed `healthy`. With such a sector on each node in turn, the map was lost.

**Cause.** Only a block that failed its checksum was deleted. Whether a node held a block depended only on its file being there.

**Fix.** A block whose last read failed counts as absent, so it is fetched again. It is replaced and not deleted, since the failure may pass.

**Cost.** None.

**Tests.** `BlockFilesTest`.
