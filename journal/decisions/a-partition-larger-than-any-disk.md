# A partition that is larger than any disk, at a small scale

> 402 MB on disks of 256 MiB: loaded, planned, erased, purged, backed up and restored; a restore and a backfill can each fill a follower's disk

## The question

The aim is a billion drops on nodes that each have room for under a quarter of them. This is what one crowded machine allowed, and it does not show that aim.

Twelve nodes had a `tmpfs` of 256 MiB each, and `--split-at 16MB`. One partition took files of 3 million dated, weighted drops at random doubles, which take 33 bytes each. The load average was 100 to 230, so the times say little.

## Twelve million drops

| Step | Result |
|---|---|
| Four loads | 31 shards; 90 to 184 MiB used on each disk |
| A plan | Has all 12,000,000, and `depot verify` passes |
| An erasure | Takes 26,482, the count from the files |
| A purge | Ends in 57 s, and withdraws that plan. Our search of the disks found no trace before it either, so it proves nothing; `WalksIT` has a search that does |
| A backup | 402,161,515 bytes, or one and a half disks |
| A restore onto empty disks | 65 s. The next plan has 11,973,518 drops and is verified, and a load that is sent again adds nothing |

## What went wrong

- **The restore filled one disk.** A shard's image is in its log and staged at once, and all shards are staged before any is installed. One replica failed with "No space left on device", and had recovered by itself 100 s later.
- **A first run aimed at 24 million drops,** by the 14.5 bytes of rounded coordinates. The disks were full at 21 million, and the load was refused with the reason. One follower ran out of space there too.

Only a leader refuses for lack of room, and the reserve is a tenth of a disk: 26 MiB here, where one group may log 16 MiB before a checkpoint. On a disk of 8 GB it is 800 MB. Neither was mended, or tried at that size.
An earlier start failed in our set-up, which gave the command too small a heap.
