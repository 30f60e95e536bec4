# Damage that the page cache hid (KL6)

> KL6

**How it showed.** By reading: the scrub read through the page cache, so a file with bad sectors counted as a copy for as long as its pages stayed there. It also accepted a
whole log file whose entries had other terms than the log in memory.

**Cause.** Ordinary reads, and a check that only counted entries.

**Fix.** `UncachedFile` reads with `O_DIRECT`, where the file system allows it. Every check of a log file, of a checkpoint's file and of its manifest uses it, at a start too:
otherwise a repair would read the good pages, and find nothing to mend. So does the scrub of the plans. The scrub compares each entry's term with the log in memory.
Working files that no checkpoint holds are still read through their mappings. No restart depends on them.

**Cost.** The scrub now reaches the disk: up to 8 MiB/s a node for logs, as much for checkpoints, and 3 MiB/s for plans. A start, and a peer's copy of the log, read from the disk too.

**Test.** `LogScrubTest.checksReadTheDiskItself` counts the bytes that the kernel reads, and is skipped where it counts none. `LogScrubTest.theScrubComparesTerms`.
