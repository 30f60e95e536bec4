# Backups share a file only by its bytes, and read all that they share

> Two inferences saved traffic, and each left listed backups that could not be restored

## The problem

Testers showed two ways to a store in which no backup restores, though all are listed as sound. One [shared a run by its versions](../bugs/backups-shared-a-rewritten-run.md), and the other [trusted a file that it had not read](../bugs/backup-shared-a-damaged-file.md).
This replaces the choice in [checking backups](checking-backups.md). Only the chosen options were built.

## What may be shared

| Option | Sends | |
|---|---|---|
| Equal versions and receipts, as before | Only new versions, even after a merge | Wrong once a run can change under its versions |
| That, with each run's count of drops | The same | A new field, and still an inference: the next kind of rewriting can break it |
| **Equal bytes, by the blocks' digests** | Also each merged run: at most a shard's size | Chosen. No format changes, and a stored image is exactly one replica's files |

A sealed shard's files do not change, and most drops of a large cluster are in those. A restored cluster has the backup's very files, so its first backup now shares them.

## What is read

| Option | Reads in each backup | |
|---|---|---|
| A slice, as before | An eighth | A file may be rotten in every backup for two days |
| The store's own checksum | Nothing | S3 reports what was written, and a directory has none |
| Every shared file | One backup | Merges now leave more files that only older backups have |
| **Every file in the store** | One backup, and what merges have replaced | Chosen. At 56 billion drops that is 810 GB or more, spread over the nodes that sent it |

A removal's job still reads only the files that a backup gains.

## Stores that are spoilt already

Their checksums are right, so only a sum shows them. A run's count is at its end, which costs a block or two for each.
`ImageAudit` therefore adds up only a sealed shard that release 0.4.0 sent, and whose manifest has a rewritten run or a pending removal. That release left a hash in each run, which tells its images from later ones.

A wrong guess: that the name of a rewritten file would tell. The old sender replaced its own names by the stored ones, and a merge renames a file.
