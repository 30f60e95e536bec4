# Recording whole clusters with shards

> The recorder is kept in the repository, and infers the versions that no reply names

## The problem

[Earlier records](testing-0-4-from-outside.md) were made by scripts outside the repository. Their adaptation to shards was lost, and had no rule for a restore.
[The recorder](../../lab/record/README.md) is an independent tester's, rewritten so that it can be kept. Its checker must rebuild every version of every shard, but no reply names the version of a seal, or of an erasure below shard 0.

| Option | Result |
|---|---|
| Give each erasure its own drops, as the independent check's `splits` does | Not built. Erasures would never meet batches, retractions or expiries at one place |
| Count the gaps: the last ones of a parent are those of its children | Not built. A late copy of an expiry adds a version to a child that has opened since |
| **Place each removal in a gap that agrees with the times of all reads, so that the shards' counts add up to its answer** | Chosen. It needs erasures and expiries to take turns |

After a restore the new cluster is a second history, which begins with the first one's rows at the backup's cut. The earlier checker needed every change to get its old version again, which splits rule out.

## Every run

Each had five cores, and unless it says otherwise five nodes in three zones and a restore from the store. 805, 808 and 810 to 814 had no TLS, and a directory as their store; from 810 on, most had shards of 128 or 256 kB.
In all: 100,892 requests, 30,834 changes, 1,684 plans and 131 faults. **No drop was lost or counted twice, and no radius or bound was false.** Changes that were sent again after a restore count twice here.

| Seed | | Requests | Changes | Plans | Shards | Faults | Result |
|--:|---|--:|--:|--:|--:|--:|---|
| 801 | `--seconds 90` | 4,585 | 555 | 22 | 17 | 7 | Held |
| 802 | 3 nodes, no faults, restore from files | 5,158 | 2,082 | 85 | 62 | 0 | Held. One false alarm: the recorder left out a score's certificate |
| 803 | Purges | 4,758 | 1,162 | 64 | 35 | 12 | Held. Its one purge did not end within 90 s of faults |
| 804 | 3 nodes, three times the removals | 7,599 | 2,759 | 131 | 61 | 16 | **[A retraction's answer changed](../bugs/retraction-named-its-leaf.md)** |
| 805 | 1 node, purges, the date line | 9,274 | 2,977 | 129 | 75 | 6 | **Undecided** for four plans' `leftOut`: see the wrong guesses. The rest held |
| 806 | 3 nodes, upgrade from 0.3.0, purges, no restore | 6,275 | 1,401 | 133 | 22 | 11 | **[A false refusal of an expiry](../bugs/repeated-expiry-in-mid-upgrade.md)** |
| 807 | 4 nodes in one zone, restore from files | 4,753 | 1,510 | 66 | 55 | 10 | Held |
| 808 | 3 nodes, purges, the pole | 7,026 | 2,343 | 111 | 45 | 10 | Held, once the checker told a seal from an erasure |
| 809 | 3 nodes, look-ups, the globe | 6,487 | 2,168 | 111 | 68 | 12 | The same |
| 810 | 3 nodes, mixes of rules | 7,316 | 2,837 | 153 | 26 | 6 | Held |
| 812 | 3 nodes, what-ifs, costs, purges | 6,947 | 2,529 | 154 | 18 | 7 | Held, but the recorder failed in its last search of the disks |
| 813 | 1 node, 300 places, what-ifs, costs, no restore | 7,166 | 2,087 | 243 | 15 | 0 | The retraction's answer again, on a build without its fix |
| 814 | 3 nodes, a backfill of 2 million drops, what-ifs, costs, no restore | 5,402 | 1,516 | 51 | 25 | 5 | Held |
| 815 | Rules, costs, look-ups | 4,592 | 1,473 | 55 | 19 | 11 | Held. One refusal came 2.1 s late |
| 816 | The same on 3 nodes, upgrade from 0.3.0, no restore | 9,080 | 1,879 | 107 | 20 | 6 | Held |
| 817 | 3 nodes, all the new questions, leases | 4,474 | 1,556 | 69 | 15 | 12 | Held |

Seed 811 never began, since its build failed. Seeds 810 to 816 ran on builds that had only some of the new questions, so the checker's complaints about their 400s were set aside.
The drain, the flood, the loss of a zone and that of two nodes were never drawn.

### Look-ups under a lease

Three more runs had only a writer, two clients that published and deleted plans of one name, and clients that looked that name up on every node, also straight after each acknowledgment. Every fault hit the catalog's leader.
No look-up named a plan that was deleted, or older than one that anybody had been told of, and no 404 or 410 was stale.

| Seed | Nodes | Look-ups checked | Plans | Faults |
|--:|--:|--:|--:|---|
| 818 | 3 | 12,102 | 171 | 12 pauses, 9 cuts, 1 kill |
| 819 | 5 | 6,878 | 94 | 7 pauses, 5 cuts, 5 restarts, 3 kills |
| 820 | 3 | 1,819 | 35 | 8 kills. With 54 changes of drops, the checker calls it too thin for the other promises |

### Forgeries

On seed 803 the checker caught 30 of 33, missed one (below), and had nothing to forge for two. On seed 817 it caught 36 of 37. The other had edited a batch that the backup lacked, and is caught now that it takes the earliest.

## Wrong guesses

- A stored backup comes back at its versions. It does not: the later removals that took nothing are appended to each shard (seed 804). The checker now looks for the version below with those drops.
- Times alone tell two erasures apart. In seed 805 a plan over a window fell between two, and the checker put the second in the gap of the first. That explains one of its four plans; the other three were not examined. The recorder now reads a cut after each removal, so today's checker misjudges that record.
- A plan's counts tell an erasure from a seal beside it. One over a window may not (seeds 808 and 809). The seal is now taken to come first if the children have a gap too.
- The checker caught false refusals. A forgery showed that any retraction in a partition excused every refusal of a plain batch there.
- Five nodes fit five cores. With the second compiler, 90 s of traffic gave 6 plans (seed 801).

## A second tester's runs

Another independent tester held the recorder against the promises, and added what it did not meet: streams, nodes that leave and join, wrong clocks, a second restore, roads, what-ifs on any base, `from`, costs with a cover, a limit or a column,
the boxes of prices, the 429 of a batch, and a search of the disks and plans after every purge. The runs had seven cores, and up to 914 mostly shared them with a second run. All but 901 have streams.
Only 901, 903, 914 and 921 had five nodes, three zones and TLS; those and 908 had S3.

| Seed | | Requests | Changes | Plans | Shards | Faults | Result |
|--:|---|--:|--:|--:|--:|--:|---|
| 901 | The recorder as it was, purges | 6,068 | 1,584 | 92 | 36 | 10 | Held |
| 902 | 1 node, purges, two restores | 6,528 | 1,855 | 68 | 61 | 5 | Held, but for a false alarm (1) |
| 903 | Two nodes replaced, a zone, two deaths, a flood | 6,906 | 1,805 | 53 | 50 | 9 | Held |
| 904 | 3 nodes, purges, restore from files | 8,599 | 2,731 | 86 | 48 | 15 | Held, but its last purge was rightly refused (2) |
| 905 | 1 node, six askers, no restore | 10,196 | 2,490 | 371 | 41 | 0 | Held, but for a false alarm (3) |
| 906 | 3 nodes, power cuts, wrong clocks, two restores | 9,193 | 2,719 | 62 | 73 | 21 | Held |
| 907 | 1 node, roads, no restore | 5,957 | 975 | 83 | 48 | 4 | **A what-if got a 500** |
| 908 | 4 nodes, drains, one replaced, purges, roads | 7,497 | 2,358 | 73 | 43 | 13 | Held |
| 909 | 1 node, roads, 300 places, no restore | 7,287 | 1,844 | 277 | 15 | 0 | Held |
| 910 | The same with 45 places | 8,588 | 2,028 | 441 | 14 | 0 | **Look-ups got a 500,** and a false alarm (4) |
| 911 | 1 node, the pole, no restore | 7,754 | 1,897 | 266 | 27 | 0 | Held |
| 912 | 3 nodes, a backfill of 1.2 million drops, no restore | 6,228 | 1,504 | 47 | 20 | 7 | **The same look-ups** |
| 913 | 1 node, purges, two restores from files | 11,895 | 4,915 | 181 | 36 | 0 | **A load was listed with too few rows,** and a false alarm (5) |
| 914 | Two nodes replaced, purges, roads, two restores | 8,545 | 2,106 | 76 | 57 | 15 | Held |
| 921 | Any fault, purges, roads | 5,489 | 1,478 | 50 | 35 | 12 | Held |
| 922 | 3 nodes, power cuts, wrong clocks, restore from files | 7,073 | 1,642 | 47 | 39 | 11 | Held, but for a false alarm (6) |
| 923 | 1 node, roads, no restore | 7,167 | 1,669 | 306 | 46 | 0 | Held |
| 924 | 1 node, a short restore from files | 3,080 | 1,132 | 52 | 28 | 0 | Held |
**No drop was lost or counted twice, and no radius or bound was false.** The three breaches needed no fault:

- **A what-if by road with a cover and shorter trips failed** with "Infinite or NaN": over files in 3 of 12 tries, and in 0 of 6 without a base. Its starting plan has no bound and so an infinite factor, which was multiplied by a bound that was still 0.
- **A load of a split partition was listed as `retracted` with no rows** just as its retraction began, though it had them all: in 3 of 120 racing listings, and in 0 of 60 without a split. The retraction outranked the listing's count, so the listing fell back on shard 0's old one. A closing can do the same.
- **A plan with costs from a column answered no look-up.** Another tester had just reported that.

A script outside the repository then raced each load's batches with closings, openings, retractions, erasures and an expiry, within 0.1 s: 887 rounds in three runs, on one node or three. Only that listing was wrong.
Its first run also failed its own sum of rows, having overlooked that an expiry takes earlier rounds' too. On seed 908 the checker caught 40 of 42 forgeries, one more under other promises than the one expected, and had nothing to forge for the last.

The recorder's own mistakes, each mended:

1. It held the radius's bound of a cost against `k`. That is for the number of sites returned.
2. It gave a cluster that was restored from files the lost one's store.
3. It took questions for two radii to be one series.
4. It took a site two nanometres from a drop to be on it, under a cover of radius 0.
5. It required a site that was given in `from` to be on a covered drop.
6. It left room for a seal before an erasure in a shard that was restored sealed, and so none for the next expiry. The cluster had the right drops, and the mended checker passes the same record.

**One run of the independent check** on eb314677, `mixed` with seed 31 for 70 s, had 26 faults and 177 plans, and no cuts of the network. It ran beside a whole check, and our own timeout cut it short. It found no loss or wrong answer.
One export's 503 took 3.9 s, where promise 58 allows 2, as in IC5 and IC15. That is not traced.

## Leads that nobody has followed

- After a restore from an older stored backup, a removal that took nothing has another version, so a repeat's answer may differ. The checker does not compare those.
- Restoring the first cluster's backup after the second has removed drops; senders of new batches during a restore; erasures that race expiries under faults; tokens; streams and roads through an upgrade.
- Helpers, which need questions of over five seconds, and solid discs were hardly met.
- On crowded cores with the first compiler alone, means and costs for a few sites over 3,000 places took 6 to 10 s, and some were refused (seed 905). Nobody timed them on idle cores.
- Three purges of 60 or 90 s did not end under faults. The search of the disks sees doubles, and so no packed drop inside its bounding box.
- `depot verify --url` and exports of a recent plan sometimes got 410, in runs with purges, restarts or emptied disks. No promise was held against that.
