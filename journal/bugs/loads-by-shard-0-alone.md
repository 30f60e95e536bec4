# After a loss, shard 0 alone answered for a load

> CS2, LD4

**Found by** independent testers.

**How it showed.** A child shard lost its part of a load of 200,000 rows. Before the acceptance, `depot ingest` said that all were saved, and exited with 0; the next plan had 65,536. In the other direction, shard 0 went back to before a dated load whose rows were all in its children. Nothing reported that, the load was no longer listed, and 500 rows of an overlapping export counted twice.

**Cause.** Shard 0 keeps the sum of a finished load, and only an acceptance counted it again. And an opening makes no version, so no record shows its loss.

**Fix.** `LoadReconciliation` compares shard 0's loads with the other shards' shares before an opening or a list is answered, and counts again those that differ. The shards are read at different moments, so a difference counts only if the load's revision and state are the same before and after.

We weighed a refusal while a loss is unaccepted, and a version for each opening. The first needs the catalog for every load, and misses a loss that no record shows. The second makes each opening look like a removal to a backup, which then starts its cut again.

**Cost.** One more commit for each opening. In a split partition, openings and lists need every shard, also for finished loads; a dated or unnamed opening, and a whole list, read all the shares, at a commit for each 500 of a shard. A load that shard 0 loses before any of its batches was saved is still forgotten, and its batches are refused until it is opened again.

**Test.** `LoadReconciliationTest`.
