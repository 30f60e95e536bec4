# Begun loads made every plan too large (RQ15)

> RQ15

**How it showed.** A plan lists each unfinished load that has saved a batch. With the longest ids, 160,000 of them made a plan of over 64 MiB. So a token that may only ingest could have every question refused.

**Cause.** Each partition allowed 4,096 open loads, however many partitions there were.

**Fix.** A lower limit on *open* loads would refuse honest work, since `depot ingest` opens all its loads first. A shorter list would break the interface. So the limit is on *begun* loads: each partition has an equal share of 6 MiB
of a plan's JSON, which fits eight values of k, and at least 1 KiB. Its leader answers 503 to a load's first batch, or to the resumption of a closed load, while that share is used up. It counts the entries that are under way, so it needs no new format.
Loads of one batch need no room. `depot ingest` reads eight files at a time, and the least share holds nine of its loads.

**Cost.** With 600 partitions, about 90 loads of several batches can be under way in each at once, and further ones wait. Interrupted ones must be finished or closed to make room.

**Still open.** Nothing removes the loads that are there: those that an earlier release or a backup brought, or that an administrator has begun to retract. Entries that commit after their leader has given up on them may exceed the share a little.
And with over about 7,000 partitions the least shares add up to more than 6 MiB, so full ones can have questions for several values of k refused.

**Tests.** `BegunLoadsTest` and `PlanArchiveTest.openLoadsDoNotMakeAPlanTooLarge`. `PlanArchiveTest.openLoadsBeyondTheirShareDoNotMakeAPlanTooLarge` is expected to fail.

## Why no fix is possible

A plan must list every such load, and an id has up to 128 characters. With random ones an entry takes 432 bytes, and still 284 after gzip, so a compressed body would only raise the limit by half.
Sending it in pieces would move the failure to the heap: 600 partitions with 4,096 loads each make a list of a gigabyte, which every pin, planner and reader would hold.
What is left is to close the loads, which only their owner can decide: a closed load is no longer listed, so its missing rows would go unnoticed. So the question gets a 422 that counts the loads and names the command.
