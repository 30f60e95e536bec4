# A partition refuses a repeat, and a sender can overrule it

> The log compares hashes, a read finds drops on a load's days, and `--repeats` is the one way past both

**Problem.** [Named loads](named-loads.md) made the id decide, and only warned of equal rows. A job that names its loads by the time of its run [counted its retry twice](../bugs/same-rows-under-a-second-id.md).
Days were owned only by loads that stated them, so [an export could overlap other dated rows](../bugs/dated-rows-with-no-period.md). A repeat and a second day's deliveries have the same bytes, so only the sender knows which it is.

**Equal rows.** The options were weighed on paper.

| Option | Against it |
|---|---|
| Refuse in `depot ingest` | Python, HTTP and two commands at once would pass |
| Refuse only if every partition's share repeats | A file with one corrected row would count twice in all other partitions |
| **Shard 0 refuses the opening in its log** | Chosen |

We first refused every equal share. `IngestIT.twoFilesAreNotConfusedBecauseTheyBringAPartitionTheSameRow` showed that a nightly job would then give `--repeats` for good, and lose the guard.
So `depot ingest` itself vouches for up to 10 undated rows in a partition, if at least half of their file is new. The 10 is a guess.

**Days.**

| Option | Against it |
|---|---|
| Each shard keeps the set of days that it has had | New state for checkpoints and both kinds of backup. It would know nothing of old drops, and no removal could free a day |
| Count the drops in the log entry | Shard 0 has only its own, and a month may take seconds to read |
| Refuse dated rows in a load with no period | That is how clients of 0.4.0 send `--late`. It also refuses halfway, where the first batches have no dates |
| Refuse a plain batch on a load's days | A stream's late deliveries would stop it, and every batch would have to ask shard 0 |
| **Ask each shard's leader before the opening, and put the answer into the entry** | Chosen |

That read needs no fence. A plain batch that comes just after it is saved, as one just after the opening is. Two senders of one load are the only race: one may find the other's drops. So the log refuses, and only a load that claims no rows yet.
Each run has a mask of its days, so no drop is read unless the run has had one of those days. Then its month is read up to the first such drop, or whole if a pending removal has taken them all. That is outside the store's lock.

**Cost.** Nothing for a batch. An undated opening scans 4 bytes for each load. A dated one takes two more small entries in shard 0's log, and one in each other shard's. It was not timed.

**What stays.** Dated rows that follow an export as plain batches, or with no period, count (LD10b): they cannot be told from late deliveries. A hash that a purge has forgotten refuses nothing. Below format level 8 only `depot ingest` compares hashes.

`--load unnamed` and `--same-rows` are still needed. The first settles whether a partly saved file is the same file, and the second stands in for a hash that is gone.
