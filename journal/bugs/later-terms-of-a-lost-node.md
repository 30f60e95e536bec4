# A lost node could return with later terms than its group had skipped (no id)

> no id

**How it showed.** By reading, and then with real replicas. A and C found a partition without B. Before that is recorded, A's disk is emptied and C is declared lost. A and B found it again, and take batches.
C is activated, with empty entries that it does not know to be committed. If A and B then restart, they take C's log for the most advanced, refuse to copy it, and wait for good. By reading, an emptied disk would have copied it.

**Cause.** A start that skips a lost node skipped a million terms. But [a start before the founding](death-before-founding.md) skips a million for each epoch of the partition's record, so C could be further on.

**Fix.** Every start that skips a member goes beyond the epoch's terms. A founding beside a lost node reads the record first, as other such starts already did.

**Cost.** That founding waits for the catalog, as its first batch would. No format changes. The rule trusts the record, so it does not help if the catalog has lost a majority of its disks too.

**Test.** `FoundingTest.aFoundingBesideALostMemberSkipsTheTermsOfTheFirst`.
