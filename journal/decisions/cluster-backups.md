# Backups by the cluster

## The problem

`depot backup` and `depot restore` pass every drop through one client, as text. On four cores, 40 million drops took 8 s and 50 s. That scales to about 3 and 20 minutes for a billion, and five hours
to restore 12 billion. Nothing scheduled a backup, none held a plan, and any backup from before an erasure brought its drops back.

Only the chosen design was built. The others were weighed on paper, from earlier measurements.

## What a backup holds

| Option | |
|---|---|
| CSV, written by the nodes | 23 bytes a drop, and a restore sorts and merges everything again, at the 11 million drops a second of a backfill |
| The log's entries | Exactly what is new, but a restore replays all history, and a purge could never rewrite it |
| Checkpoints, shared by the hash of each file | Every merge makes new files, so the backup after a backfill's merges would send everything again |
| **Runs, shared by range of versions** | Chosen. A stored run serves until a merge crosses its end, on any replica with the same digest there |

A digest is a sum, so it does not see the order of batches. A restored cluster is sent its lost batches again, in any order, so it shares no run with the old cluster's backups.
A stored run that is a pending removal is never shared: the runs before it still hold the drops, and a later manifest may have pruned its polygons.

## Removals

| Option | |
|---|---|
| A log of removals in the store, replayed by a restore | A retraction carries its rows, so the store would gain the very coordinates. It is a second way to apply removals, too |
| A new backup, and delete the rest | A nightly erasure would leave one backup for ever, and one unavailable partition would fail every retraction |
| **Replace that partition in every backup** | Chosen. Each is still a cut with all that came before its time. A restore knows nothing of removals |

The price is that no backup undoes a mistaken erasure. A purge takes the second way, since older backups may also hold plans that it never examined.

## One writer

Expiry deletes files that another node may be about to share. A lease in the catalog cannot stop a paused node's late deletion, and conditional writes are missing from some stores.
`Claim` orders the writers in the store itself, as Disk Paxos does: write a claim, read the index, write the new one, and look for a later claim. No key is used twice, so a late write or deletion is harmless.
`ClaimTest` pauses a writer before each of its calls.

Emptied nodes found a new cluster with the same options, whose schedule would have expired the real backups with empty ones within two days. Hence the store's owner, and `--take-over`.

## Restoring

Each replica could fetch its files from the store, which would write them once and not twice. But a replica that replays its log would then need the store, perhaps after those files have expired.
So the files go through the log, a mebibyte an entry, and one entry makes them the state. Recovery needed no change.

Plans come back before the ids jump, oldest first, while every partition is missing. The other order looked simpler, but the catalog's replicas are compared by a rising list of plans.
The cluster keeps its own key for the names of series, which its processes cache, and each restored plan is named again.

## The client

The AWS SDK for Java (Apache-2.0), with the JDK's HTTP client in place of Netty and Apache's. Files are cut into objects of 4 MiB, so there are no multipart uploads to clean up, and a restore can resume
at a checked block. Its default lookups of region and credentials ask a metadata address, so both are always given.
It adds 31 jars and 9 MB.

## Measured

A billion drops in 600 partitions, on 8 nodes and SeaweedFS, all on one machine of 32 cores. One run, straight after the backfill, whose merges were probably still going on.

| | Target | Measured |
|---|---|---|
| The first backup | 30 s | 29.6 s, 5.2 GB |
| After a day | 5 s and 2% | **7.0 s** and 0.42% |
| A restore | 60 s | **80.9 s** |

The restore waited for the one disk. It wrote about 50 GB at 400 to 1,000 MB/s, where three logs and three copies account for 32. The pieces that checkpoints copy of half-staged files are the likely rest; that was not
measured apart. The run's time limit ended the check of the restored drops, so at this size only their number is known to be right.

The first trial of the guide's steps for a total loss ended with other batch ids than the lost cluster's. An erasure had taken nothing from one partition, so that was not replaced, and lacked
the erasure's receipt. The trial had sent only batches again; with the erasure too, drops and ids were equal. That hid [a loss](../bugs/removals-that-backups-lacked.md), so the newest backup now gets every partition.
