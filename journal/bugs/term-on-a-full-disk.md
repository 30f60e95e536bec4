# A full disk emptied the stored term and vote (no id)

> no id

**How it showed.** In a run of the independent check (`disks`, seed 1014), a node whose disk was full logged its `raft-meta` as damaged. We no longer have that log, but this cause gives that line.

**Cause.** Ratis writes the term to a draft, and renames the draft as it closes it, even if the write has failed. On a full disk a file can still be created, synced and renamed, so an empty one took the place of `raft-meta`.
The scrub found that, and the replica restarted with the term that it or its peers remembered. We know of no loss, but a full disk had become a damaged one.

**Fix.** `GuardedStorage` writes the file itself, in the same form and through the same draft, and gives the draft up after a failure. Ratis can still empty `raft-meta.conf`, which every start writes anew.

**Cost.** None.

**Test.** `GuardedStorageTest.aTermThatCannotBeWrittenLeavesTheStoredOne`, in a process that may write no byte.
