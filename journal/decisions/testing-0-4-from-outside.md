# Two independent testers on the losses that 0.4.0 mended

> One aimed at where the new rules meet, and found six bugs; one recorded whole clusters with zones, TLS and S3, and found one

Both worked on 31bf62f4, before shards, from the manual and with scripts of their own. Their machine had load averages of 30 to 200.

## Aimed at the seams

| Find | Seen | Control |
|---|---|---|
| [An old log's reopened load lost its later batches](../bugs/a-load-compared-with-itself.md) | Six runs with a kill or a rolling upgrade, two of them silently | Held without the closing; also after a clean stop or with more rows, presumably since a checkpoint hid it |
| [A large erasure, and an expiry, went unguarded in mid-upgrade](../bugs/removals-in-mid-upgrade.md) | 2 of 2 each | Held after the upgrade |
| [An emptied file of a load](../bugs/emptied-part-of-a-load.md) | 2 of 2 | Held |
| [An expiry changed backups](../bugs/restart-takes-expiry-for-removal.md), in three ways | 2 of 2 each | Held |
| [A load's forgotten batch got 200](../bugs/forgotten-batch-of-a-load.md) | 2 of 2 | 409 |

With the fixes and shards, seven of those scripts hold. An eighth cannot be set up, since its expiry in mid-upgrade is now refused.

These held from the start: four runs of 300 to 530 s under kills, pauses, emptied and old disks and cut ports, two of them through an upgrade; 14 foundings under kills; a rollback; and backups' counts through an upgrade.
Of 17 purges under those faults, 16 outlasted a wait of 30 s, and no disk was searched.

## Recorded

Nine runs (seeds 101 to 109), eight with TLS and a faulty proxy before S3: 60,114 requests, 10,856 acknowledged changes, 1,274 plans, 67 faults of nodes and 101 of the store. A checker rebuilt every version from the acknowledgments, and recomputed every plan and export.
Nothing was lost or wrong. It caught all 25 forgeries of a record. Two false alarms were the checker's: the order of a 409 and a 428, and an added partition's first version.
A script beside it found [a false refusal after an undone expiry](../bugs/undone-expiry-blocks-erasure.md).

## Leads that nobody has followed

- Replay real logs of 0.3.0 under both releases, and compare every reply. The one loss was of that kind.
- A write to S3 that lands after a purge could put erased drops back until the next job.
- A checkpoint forgets a retraction that took nothing, so an older backup might keep that expired batch.
- A large erasure is counted before its entry, so a node that pauses between the two could take a later bulk uncounted.
- A late copy of a load's retraction names no revision.
- The command `expire` of 0.3.0 may expire small partitions before a large one refuses.

Shards have had the recorder only in their authors' hands ([loads](loads-across-shards.md), [backups](backups-of-shards.md)), and no tester aimed at them.
One more run on the merged code held: seed 701, with six nodes in three zones, TLS, S3, purges and no restore. It had 43 shards, 1,187 changes and 133 plans.
