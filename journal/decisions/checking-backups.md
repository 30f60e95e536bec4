# A backup reads only what is new, or is about to be relied on

> Senders read their files back; a slice is scrubbed in each run; a backup goes only once the files that it lacks have been read

## The problem

A review counted the calls to a store. With nothing changed, a backup sent 2.8 kB and read 37.9 MB of a 19 MB backup, all through one node. So did an erasure of nothing.
At 56 billion drops that is 810 GB or more every six hours. There were three causes:

1. Every job read every file that it shared, so that no backup expired for a rotten one.
2. A sender read the receipts of each stored run again, to see that its own history is the same. Blocks have 4 MB, so a small run is read whole. That was the second 19 MB.
3. To find that an older backup has every removal, the job looked up that backup's digest inside the present runs.

## The options, for the first

| Option | Reads in each run | |
|---|---|---|
| Only the new files | What was sent | A file can rot after its backup, and then be in all eight. The one sound backup goes for it |
| That, and a slice | An eighth more | The same, for up to eight runs |
| Every file that any other backup lacks | After a backfill, everything, seven times | One rule for backups and removals, but too dear |
| **The new files, a slice, and those that the leaving backup lacks** | An eighth, and two days' changes | Chosen |

A file that the leaving backup has too needs no reading for its sake: if that is rotten, the leaving one cannot be restored either. So the promise is as before: no backup that could be restored goes for one that cannot.
The same rule holds when a removal replaces a stored partition. If that finds a rotten file too late to send it again, the old partition stays, is listed as lacking the removal, and the next job mends it.

The slice is one in `--backups-kept`, so each file is read once in the life of a backup, and a purge reads all. A store of one block is read whole.

The coordinator hands each node the list of the files that it sent, and reads only what fails there, or what no node could read. A directory is read past the page cache, since its writer now reads it.
The index notes which files are damaged. Before, one bad file made every later job read its whole backup.

For the other two causes, a stored run keeps the hash of its receipts, and a stored partition the digest at its latest removal.

## Counts

`BackupReadsTest`, on 24 partitions: eight backups with nothing changed read each old run once in all, and an erasure of nothing reads none. Before, each of those nine jobs read every run twice.

## A wrong guess

We took equal digests at the latest removal as proof that a backup has every removal. A restart forgets a retraction that took nothing, and that may still cover expired drops in an old backup. So the shortcut is not taken across an expiry that took drops.
