# Cold plans on a fleet

> The first plan after a backfill went from 1.139 to about 1.08, and the second from 1.084 to 1.066; it is still late, and the aim of 1.06 is missed

## The question

On [thirty machines](thirty-machines-on-the-final-code.md) the first two plans after a backfill proved 1.53 and 1.61, and a query got about a tenth of its core. What takes the rest, and what does each change gain?
That depends on one slow core that holds 171 million drops under three JVMs, beside planners of eight cores in zones 40 to 60 ms apart. A 32-core machine that others load cannot show it.
The smallest fleet with the same load on each machine and a choice of machines in each zone has twelve data machines, three seeds of eight cores and a sender: 38 cores.

## The runs

[`lab/fleet`](../../lab/fleet/README.md), with TLS, and 684 million dated, weighted `courier-dense` drops from one seed, in 15 regions and 45 shards. The same machines were filled four times. Plans are fresh, with k = 2,000 and ten seconds, beside 463 drops a second.
The first was asked about five seconds after the last batch, and each next one at once. **Each build ran once,** and the machines' speeds drift by up to a factor of two, so small differences mean nothing. Waits are in brackets, in seconds.

| | 1: d635182f | 2 | 3 | 4 |
|---|---|---|---|---|
| Adds | | Spread, no trial tally, prefetch | The bound's fetches left to its helper, paused merges, old fine nets; the first work on [searches](cold-searches.md), [rules](rules-in-ten-seconds.md) and [the peak](the-peak.md) | Earlier hedges, longer pauses, old hulls; [slow starts](../bugs/live-nodes-replaced-after-a-power-cut.md) |
| Backfill: half, nine tenths, all, s | 460, 537, 542 | 490, 583, 627 | 513, 544, 563 | 557, 599, 624 |
| The first plan | **1.139** (11.6) | 1.079 (**14.9**) | 1.108 (11.2) | **1.073** (**17.0**) |
| The second | 1.084 (9.9) | 1.059 (10.5) | 1.068 (9.7) | 1.066 (9.4) |
| The next | 1.061, 1.061, 1.055 | 1.056, 1.057, 1.056 | 1.063, 1.061, 1.059 | 1.059, 1.057 |
| Their final audit, s | 2.3 to 3.1 | 1.1 to 1.9 | Up to 2.1 | 0.7, 1.1 |
| After a rest | 1.055 (9.9), 1.054 (9.4) | | 1.055 (10.5) | |
| A machine killed; the planner | 1.055 (9.8); 1.056 (10.3) | | 1.059 (10.1); 1.056 (11.1) | |
| A cover of 99%; `2x` | Refused; 1.56 (15.9) | | 1.51 (7.0); 1.47 (7.6) | |
| 1,200 drops a second, which is the target's share, and a zone cut off for 22 to 40 s | Half saved, but a killed machine was being replaced, so this is no baseline | | All saved; p99 1.3 s | All saved; **p99 0.80 s** |
| The plans beside that, the second as the zone goes | Both refused | | 1.059 (10.3), 1.058 (10.6) | 1.056 (9.8), 1.057 (10.5) |
| A power cut: the longest write; a first plan, s | 117; 196, with a machine away | Over 240; none, with trial options | | 112; 145 |
| ... live nodes reported; groups rebuilt | Some | 259; 119 | | 0; 0 |
| ... the plans of ten seconds that followed | Refused | Refused twice | | **Refused,** 1.114 (10.6), 1.097 (9.5) |
| Verified from the seed | None | None | The first four and both rules; the other six lacked one machine's share | None: the power cut took the sender's record, which the script now syncs |

After run 4 the old hulls were taken out again, audits check the order of leaves again, and a slow tally is not repeated. **That build has not run on a fleet.**

## Where the first plan's time went

By `lab/fleet/report`. The three figures are when half of the machines had finished, nine tenths, and the last. Limits count processor time on compiled code, shared equally by twelve cores.

| Phase | The limit | Run 1 | Run 4 | Why the last were last |
|---|---|---|---|---|
| The first pin | 0.10 | 0.07, 0.11, 0.13 | 0.10, 0.29, 0.43 | A leader on a busy machine |
| The coarse net | 0.1 | 0.05, 0.28, 0.28: most was remembered | 1.2, 2.7, 2.8: none was | One slow machine: 125 ms of work took 2.8 s |
| A trial tally | 0 | 3.1, 5.4, 5.4, in one zone | None | It queued behind another planner's hedges |
| The bitmap | 0.65 | Not all of it by the end | Done at 3.3, 3.5, 3.5, but for one query of 6.8 | Wide shards, whose bitmaps are too large to keep |
| The final tally | 0.2 | 1.8, 1.9, 1.9 | 3.2, 3.3, 3.3, and then twice more | The planner's own hulls and audit, which its search had left behind, ran on for 9 s |
| The same in the third plan | 0.2 | About 2.5 | 0.28, 0.56, 0.70 | A hedge |
| All | 10 | 11.6 | 17.0 | Two tallies outlasted their cut |

Over both first plans the data machines computed for 53 to 55% of the time, were in the kernel for 14%, lost 4% to the host, waited for the disk under 1%, and were idle for 27%. But the last machines were never idle.
**On those, queries got only 10 to 30% of the core.** Calls took 15 to 30%, the compilers 10 to 25%, heartbeats and the tunnel 15%, and merges and summaries up to 40%. Their page cache was short too, and they read up to 200 MB a second.

## The changes

| Change | Gain by itself |
|---|---|
| **`ReplicaSpread`** deals tallies and summaries to all three zones | The median machine ends a tally after 0.4 s, and not 1.8. The slowest then decides: 1.1 to 1.9 s, against 2.3 to 3.1 |
| The last quarter of such a query is hedged at 1.2 times the rest | Hedges left after 0.56 s, and not 1.4 to 2.0. Tallies took 0.7 to 1.1 s |
| A planner that has helpers makes no trial tally | 5.4 s of one zone's cores, and of its own search |
| Its bound fetches nothing large while a helper's does | One bitmap in place of two: by count, 0.65 s of every core |
| A search for sites that has hulls fetches no fine net | 3.6 s of one zone's time in run 1 |
| Where drops fill areas, a search of under 20 s takes an old fine net | In run 2 the bound had waited 3 to 4 s for the update. Not timed apart |
| A rehearsal first fetches its summaries, with no deadline | In run 1 all nine rehearsals in the backfill ran out of time. Now, where one ended first, its search proved 1.062. It took 80 to 125 s on full cores, and in runs 3 and 4 only one planner of three got through |
| Merges pause for half a minute of heavy queries | Each of up to nine threads had kept a tenth of the core. Not timed apart |

**Costs.** Background queries took a machine 8 to 14 s of processor time, against 5, which is up to 1.7% of the backfill. All three later backfills were slower than the first, by 4 to 15% at the end.
That is more than those queries explain, and the machines' own speeds drifted too. One run each cannot tell the two apart. Summaries now cross zones: about 70 MB for a cold bitmap.

## What failed

- **Keeping hulls that had only thickened** (up to a quarter more drops, in the same cells) spared an update of 4 to 6 s. But sites on them were 1% worse, in every plan until the next background work.
- **The second compiler only for the hot loops, and at a lower priority.** In run 2's power cut, each was tried on a quarter of the machines, and both together on another. The compiler's share fell from 8 to 20% to under 10%, but calls took up what it left, and the cluster did not recover.
  Its real trouble was that live nodes were replaced.
- **A planner with no summaries that searches only for sites.** Its bound would be the greedy one if the helper died. It now keeps its search, and only holds its fetches.
- **A wrong guess: that throttled merges cost nothing.** A node pauses only for its own queries, and shares its core with two others.

## What stands in the way

| Miss | The measurement | What we would try |
|---|---|---|
| The first plan: 1.073 to 1.108, in 11 to 17 s | The bound needs about 5 s after its bitmap, which comes at 5 s or later. A tally of 0.2 s a core takes 3 s on the machines that loaded last | Cancel a search's queries when it ends. Keep wide bitmaps. Remember slow machines from one plan to the next |
| Shards that have just been loaded | [Twelve runs cost three times what one does](rules-in-ten-seconds.md), and merging them takes the same core | |
| After a power cut | At 150 s the cores were still 91% busy, with compilers at 20 to 40% and calls at 15 to 30%. Queries got under 10%, and a tally took 6.8 s | One node to a machine, which would compile everything once |
| A lost planner or zone: 10.5 to 11.1 s | The pin that meets the failure takes 0.9 to 1.0 s | |
| Five times the traffic that can be saved | [Not measured on a fleet](the-peak.md) | |

Twelve machines say nothing of the slowest of a thousand, or of the busiest region's root shard.

## Cost

The machines were held for 103 minutes, which is 65 core-hours.
