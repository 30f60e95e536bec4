# Overlapping purges ended a partition for good

> SR1

**Found by.** An independent tester of removals.

**How it showed.** A purge exited with 1 behind a long question, and was run again. Every replica of a partition then failed with `fromKey out of range`, also after a restart.

**Cause.** `UnpurgedPlaces.forgetting` kept a view of a sorted map. Purges end in any order, and a `ForgetPlaces` with a lower seal asked that view for a wider one, inside `apply`.

**Fix.** It keeps a copy. The committed entry now applies, so a partition that 0.2.0 ended in this way comes back with the upgrade. Any exception in `apply` does the same harm, so the tests now apply every kind of command in any order.

**Cost.** None.

**Tests.** `AnyPartitionLogTest`, which failed for 24 seeds of 24; `AnyCatalogLogTest`; `EndedPartitionIT`, on disks that 0.2.0 ended.
