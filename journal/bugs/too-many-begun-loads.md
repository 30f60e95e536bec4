# Begun loads made every plan too large (RQ15)

> RQ15, mended

**How it showed.** A plan lists each unfinished load that has saved a batch. With the longest ids, 160,000 of them made a plan of over 64 MiB. So a token that may only ingest could have every question refused.

**Cause.** Each partition allowed 4,096 open loads, however many partitions there were.

**Fix.** A lower limit on *open* loads would refuse honest work, since `depot ingest` opens all its loads first. A shorter list is the last resort, since the interface names each load. So the limit is on *begun* loads: each partition has an equal share of 6 MiB
of a plan's JSON, which fits eight values of k, and at least 1 KiB. Its leader answers 503 to a load's first batch, or to the resumption of a closed load, while that share is used up. It counts the entries that are under way, so it needs no new format.
Loads of one batch need no room. `depot ingest` reads eight files at a time, and the least share holds nine of its loads.

**Cost.** With 600 partitions, about 90 loads of several batches can be under way in each at once, and further ones wait. Interrupted ones must be finished or closed to make room.

**Loads beyond the share** come from an earlier release or a backup, from retractions, or from the least shares of over 7,000 partitions. No list of them all can be bounded: 600 partitions with 4,096 loads each make a gigabyte, and gzip saves a third.
So a plan that would be too large names its first 1,000, and has one entry for each partition's others, with their rows summed and the id `..`, which no load can have. A pin does the same beyond 100,000.
A separate count was the other option; a program that did not know of it would have taken the short list for the whole.

**Tests.** `BegunLoadsTest`, `PlanArchiveTest.openLoadsDoNotMakeAPlanTooLarge` and `PlanArchiveTest.openLoadsBeyondTheirShareDoNotMakeAPlanTooLarge`.
