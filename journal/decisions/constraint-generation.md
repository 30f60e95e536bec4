# Constraint generation: from the net's radius to the true one

> Audit and repair periodically, and keep the target radius until time runs short

**Problem.** Sites that cover a net of courier at 35.8 km are 36.3 km from some real drop, even with 3.2 million cells.
Covering what an audit finds moves sites, which uncovers other drops that are not in the working set. Our first run audited after
every step until the audit was clean: five to seven rounds a step, most of the time, and 36.26 km after ten seconds.

On a surface most of this is now done by a [projection repair](projection-repair.md). What follows still holds for volumes and for sites at drops.

To *concede* is to raise the radius that the search aims for, towards the audited one. Figures are single runs on courier, 100 million drops, k = 2,000, ten seconds, on 8 cores of a busy machine.

| Policy | km |
|---|---|
| Audit after every step | 36.26 |
| Generate constraints now and then; each round concedes a tenth of the gap | 36.01 to 36.04 |
| ... a fiftieth, and persists longer | 35.96 |
| ... nothing, until time runs short (shipped; the spread is in `search-method.md`) | 35.80 to 35.99 |
| Audits in the background all the time, besides conceding 3% | 35.86 to 35.98 |
| Conceding 3% without them | 35.85, 35.95 |

**Choice.** Descend on the net for six times as long as the last constraint generation took, then generate constraints with short moves, and keep
forty audits' time for the end. All these spans are multiples of an audit's measured duration. With 100 ms added to every
audit, and 400 ms to the fine net, ten seconds reach 36.08 km; with 1 s and 4 s added, 36.41 (36.74 in another run).

**Wrong guess.** We thought that the 0.5 km between net and truth was partly real, and so had to be conceded. Nearly all of it
can be won back at the same radius, by moves that the search finds if it is given the time. The concessions of successive rounds add up.

**What failed.** Auditing much farther below the radius, to fetch beforehand what the next move would uncover: no gain.
A cost on the length of *every* move: 35.95 and 35.99, against 35.84 with the cost only during constraint generation.
Constraint generation is not cheap on a coarse net: at 128,000 cells the gap is 20%, and 25 rounds end near 38 km.
So the search spends little time there, and waits for the fine net.

## Warm starts

The first warm start descended from today's radius in short steps, and spent its second on the way down to yesterday's
(37.29 and 36.32 km, from a plan of 36.01). But the earlier radius can be recovered from a searched plan, since hundreds of its sites have that radius.
Now one audit finds it, and the search aims for it at once.

After a day's drops (1/300 more), from a fresh ten-second plan of 35.92 km, which the new drops had raised to 37.65:

| Seconds | Radius, km | Sites of 2,000 that moved by over a tenth of it |
|---|---|---|
| 0.2 | 36.68 | 41 |
| 1, three runs | 35.92, 35.92, 35.94 | 9, 48, 20 |
| 1, when the fine net is not remembered | 37.16 | 147 |
| 10 | 35.84 | 1,589 |

With other seeds and earlier versions, one second ended up to 0.8% above the fresh plan, so "as good as a fresh ten" holds only roughly.
A new drop far outside the old ones leaves a single uncovered drop that is hard to cover, and only one thread can work on it.
Eight in a hundred sites may move for each second allowed. The last row shows the price of that rule: most sites move
for 0.2%. Now moves are also penalised: see `warm-plans.md`.

**What failed.** On a cluster, a warm start from a plan that no search had touched kept to short moves, and reached 37.4 km in ten
seconds. Now the limit on moves is lifted as soon as an audit shows that other sites are better by half a percent: from farthest-first's sites, with
90 ms added to each audit, ten seconds reach 35.91. And a search of 0.4 s with such audits reported nothing: it audited
sites that had not moved, and waited for a net that it had no time to use. It now reaches 41 km fresh, and repairs 37.76 to 36.82.
