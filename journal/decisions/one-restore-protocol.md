# One protocol for restores

> K17. `depot restore` builds each partition's image, and the cluster installs it whole, as it does a stored backup's.

**The problem.** A stored backup came back as files, staged through the log and installed by one entry. A backup in CSV files came back as batches, then pages of receipts, then loads, and then a check that all had come.
Between those steps a partition had drops without their ids. [Abandoning a restore](../bugs/abandoned-restore.md) there needed a choice between keeping and discarding, three kinds of recorded gap, and rules in retractions and loads for each.
A batch that was sent again after `keep` still counted twice (K17). Splitting partitions would have had to be built for both protocols.

## Options

| Option | For | Against |
|---|---|---|
| Keep both, and let abandoning always save and discard | Closes K17 in an hour | Two protocols stay, and every abandoned restore has drops to save |
| Upload the CSV files, and let the leader build the image | The server trusts nothing but rows | The files are several times the image; a new leader starts again; the leader needs room and time for all its partitions at once |
| Stage the CSV files through the log, and build inside it | No new trust | Minutes of work in one entry, on every replica |
| **Build the image in the command** | One path, and no state between empty and whole | The command needs a temporary directory, and the server must check files |

The builder is a `PartitionStore` in that directory, which gets the calls that the old entries made. So backups of every level mean what they meant, and the code that old logs need is in use.

**The same bytes each time.** A resumed restore builds the image again, and goes on in the middle of a file. So merges run under a clock that stands still, and the receipts' salts come from the partition's number, version and count, which tell nothing of its rows.
We first meant to draw the salts at random and begin each partition afresh. Two commands at once could then have mixed whole files of two builds, each with a right checksum.

## The check

An image that failed to open inside the log would stop every replica. So the leader first reads it all, outside the log: checksums, the order and totals of the places, the order of the receipts, the declared count, and that it opens. Stored backups get the same check.
A fault in those files must not mark the *replica* as damaged, which the state machine does for any damaged segment; it becomes a refusal. The staged files are then cleared, or a partition that had one bad chunk could never be restored.
The check does not show that the receipts belong to the drops. Nor did the old one: it compared them with a hash that the same sender had declared.

## One large partition

30 million `courier` drops in one partition, backed up by 0.3.0 into 692 MB of CSV. Three nodes on one machine, whose load average was 60 to 130; one run each, with the command's heap limited to 96 MB.

| | The restore | Temporary files |
|---|--:|--:|
| 0.3.0, in batches | 39.9 s | None |
| By image | 31.7 s | At most 187 MB |

The build took the first 23 s, the transfer 7 s, and the check and installation at most 2 s. The load was too uneven to call that a gain.

**A fault run.** The command was terminated with 22 MB staged, and left no temporary file. All three nodes were then killed, and came back with those 22 MB. During `--resume` the leader was killed.
The command exited with 0, the cluster became healthy, and a new backup's `0.csv` had the first one's SHA-256.

## What release 0.3.0 left half done

It cannot be resumed, since an image replaces version 0, and replicas compare their histories. `abandon-restore` empties it, receipts and loads too. Restored receipts have no share in a digest, so the history stands.
Its drops may be the last copy, so the command writes them to `--save-to` first, and the log's entry carries their number: a partition that has more refuses.

**Cost.** One entry of format level 7. Room for the images where the command runs. No restore during an upgrade.

**Tests.** `RestoredImagesTest`; `BackupRestoreIT.anImageThatWasDamagedOnItsWayIsRefusedAndCanBeSentAgain`; `RecordedCutsTest.aBatchOfAnAbandonedRestoreCountsOnceWhenItIsSentAgain`; `StoredSamplesIT`; `lab/tests/known_issues/run K17`.
