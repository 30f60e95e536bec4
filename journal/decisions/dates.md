# Dated drops, windows and expiry

Drops had no date, so the nightly plan had to reach every address that was ever served, and nothing could be forgotten on schedule.

## Choices

| Question | Choice | What was rejected, and why |
|---|---|---|
| The layout | The tree of all time stays. Beside it, in the same segment, each month has a tree and a column of days | Lists of days at each place are smallest (0.8 and 5.6 bytes a drop in a prototype), but each new window scans every drop: 3.4 s for 56 million. Months alone made first plans of all time five times slower. Date ranges on nodes prune under 0.05% of leaves |
| Where the days go | A stream beside the month's tree, found by the drops before a place | In the leaves, every reader of a leaf would have had to change. As it is, a whole month is an ordinary tree, and no audit knows of dates |
| A month taken in part | Copied to the heap, and kept softly by its days | A view would have to recount every node, since nearly every leaf has drops on both sides |
| A sliding window's bound | Proved anew; only sites and ids carry over | Discs name no drops, so they cannot be looked up, and the rows alone prove little. Keeping summaries and discs of the window's whole months would be better, and was not built |
| An expiry | A removal, whose months readers pass over until its merge | A horizon beside the removals needed a second way to count drops, to purge and to end a cut's ancestry |
| Where its month is kept | In the id of its receipt | A field in the manifest would also need one in backups. Receipts are in both already |
| A new batch with an expired date | Refused whole | To save it without those rows would acknowledge drops that are in no plan |
| A wrong clock | Retention counts back from the newest month that has drops, and never takes over 99% | At most one month a day still empties the store in a few weeks, and needs a clock in the log |
| `03/04/2026` | The file's first rows may show the order; otherwise the file is refused | As a bad row, `--rejects` would set aside the first twelve days of every month |
| A blank date | Undated | As a bad row, a backup with old and new drops could not be read |
| Parts of an export | One load, only under `--period` | Without it, files have had their own loads and ids since 0.1.0 |

## Numbers

`lab/run dates --seed 80145`: 100 million drops over 36 months, 96 partitions, 16 nodes, 32 cores, k = 2,000. **One run each, and none at a billion.** Planners did not yet keep summaries for the schedule.

| | Dated | Against |
|---|---|---|
| Ingested a second | 4.3 million; 5.5 with repeats | 5.8 and 9.6 million without dates |
| All time, ten seconds | 1.0912 | 1.0909 without dates |
| All time, median of five first plans | 0.34 s; 0.29 with repeats | 0.25 s and 0.25 s. The trees are the same bytes, so merges that were still running are the likely cause |
| A new window of 12 months, first plan | 0.43 to 0.56 s | |
| The same, fresh, ten seconds | 1.160 | 1.080 on a cluster with only those drops. The host was busy during the dated run, and the cause was not found |
| The next night's window, warm, ten seconds | 1.087 | 1.077 |
| 60 nights of one second, with two expiries | All verified; 1.11 s at the median, 1.36 s at worst; a factor of 1.50 on the last | A second is too short to prove a bound from nothing |

The median partition of a billion drops in 96, with 8.3 million, takes 11.9 bytes a drop, and 4.1 with repeats, against 5.0 and 0.11 without dates. The prototype's 9.8 and 2.4 were of a
partition of 55 million, whose months are denser. Copying a part of one of its months takes 39 ms, or 12 with repeats.

## The fault suite

The round `dates` finds all three planted bugs: a cache key without its window, a certificate that outlives its window, and a resend that revives expired drops.

Its first run, seed 1799421723 with `--rounds dates,dates`, failed. The checker took a retraction whose URL names columns for no removal; mended, it found nothing in the same history.
That run, and a second, also missed the 60 s for recovery, with 65 and 63 s: five nodes were moving replicas on three cores of a machine with a load average of 100.
The same seed with `--rounds removals,removals`, which has no dates, missed it there too, with 61 s.

## Traps

- After a restore, a store limits each pending removal without polygons to the drops in its run. An expiry's run is empty, so it would have been forgotten at the next start.
- The parts of a large batch may straddle an expiry, so the months are checked when the batch is whole.
- Recording an expiry's places as "everything" would have made the next purge withdraw every plan with a fixed depot. A purge looks up a plan's drops anyway, so an expiry records none.
- Each look at the months pins every partition, and pins push out those of old plans. So the retention's looks grow rarer within a month.
