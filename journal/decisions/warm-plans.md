# Warm plans on a cluster

> Cached nets are used without a refresh, moving sites is penalised, and dense drops are annealed with a price on moves

**Problems.** After a day's drops, a one-second warm plan came back 3% above the fresh ten-second one before it (37.07 km
against 35.94), with no site moved, although it nearly worked in one process. And ten warm seconds moved four sites in five for 0.2%.

Figures are single runs of `lab/run reach --drops 50000000 --threads 12`, courier, k = 2,000, with the whole cluster on 14
cores of a busy machine. A day's drops raise the radius of a plan of 35.4 km to between 36 and 43.

## Where the second went

The search gets 0.6 to 0.7 s. A trace on overloaded cores showed 150 to 170 ms spent on bringing the *coarse* net up to date before the first
audit could start, and the fine one never came; in a longer plan it took 3.5 s. Finding a day's new cells walks every partition.

So a warm plan of under three seconds takes the nets as they are remembered, and audits find the new drops that matter.
The fine net is then indexed within 0.1 s, during the first audit. After a long plan it takes 0.2 to 0.3 s, since a short
plan's share of the heap holds only a coarser net (1.6 million cells against 3.1), which must first be made.

That alone still ended 1.5 to 2.9% high on a loaded machine, because the search conceded too much: 1% after one failure to cover, and
a sixth of the gap when an audit found one stray drop 5 km out. We compared settings on a running cluster, each from the same sites on the
same cut, for 0.55 s, with 30 ms added to every audit. Each mean is of eight searches on four days; the fresh plans averaged 35.41.

| | km |
|---|---|
| Conceding as a fresh search does | 35.67 |
| At most 1% of gap open to concession, a quarter as much after a failure, attempts twice as long | 35.59 |
| ... and aiming 0.3% above the earlier radius | 35.57 |
| ... and at most 0.4% of gap (shipped) | **35.55** |
| The third row, with audits that reach farther below the radius | 35.56 |
| The third row, with all of the bound's threads but one | 35.58 |

Only the first row is clearly apart from the others. **What failed:** more drops near the radius and more threads, our first two
guesses, gained nothing that we could tell from noise, so the bound keeps its threads.

## A penalty for moving sites

`MovePenalty` reports a solution only if its radius, plus 1% of it times the share of sites moved, is the least so far. The search is not
held back, since only trying tells a poor plan from a good one. The penalty of 1% is a judgement, and was not tuned.

## Before and after

Each warm plan follows one more day. Radii are in km, with the sites that moved in brackets.

| | Before | After |
|---|---|---|
| 8 nodes, 96 partitions: fresh 10 s | 35.39 | 35.43 |
| ... warm 1 s, three days running | 35.94 (3), 36.31 (25), 36.21 (23) | 35.58 (6), 35.57 (8), 35.54 (9) |
| ... fresh 10 s, warm 1 s | 35.36, 35.57 (30) | 35.39, 35.57 (102) |
| ... then warm 10 s | 35.32 (1,539) | 35.57 (109) |
| 4 nodes, 24 partitions: fresh 10 s | 35.39 | 35.44 |
| ... warm 1 s, three days running | 35.60 (5), 35.71 (54), 35.64 (24) | 35.57 (12), 35.56 (5), 35.66 (96) |
| ... then warm 10 s | 35.36 (1,636) | 35.24 (1,659) |
| ... fresh 10 s, warm 10 s | 35.39, 35.36 (1,472) | 35.35, 35.43 (2) |
| ... from a poor plan: fresh 1 s, warm 1 s, warm 10 s | 36.55, 36.38 (150), 35.38 (1,784) | 36.81, 36.40 (140), 35.42 (1,744) |

With 100 million drops on 16 nodes, after the change and every plan verified: fresh 10 s, 36.13; warm 1 s, 36.26 (19), 36.24 (11)
and 36.25 (1); then warm 10 s, 35.96 (1,516).

**Missed.** One warm second ends 0.3 to 0.6% above a fresh ten, not level with it. Ten warm seconds still move most sites when
that gains about 0.8% over the best local repair, as it did in two runs of four; in the others, not moving them cost up to 0.7% of radius.
A solution that `MovePenalty` withholds does not count towards a factor that the question asks for.
Brief plans never refresh a net: it ages until a longer plan comes, or is forgotten at 25% growth. With no net remembered, as after a change
of planner, one second is still too short for the fine one; we did not measure that case again.

## With projection repair

[Projection repair](projection-repair.md) moves sites by at most 4% of the radius a round, which counts as no move. So a warm start now covers the stray drops 0.3% above the earlier radius, and tightens from there.
The local phase may move 8% of the sites however long the plan, and gets 30% of a long one's time; the rest goes to a free search, whose moves now cost 2% for all the sites.

One warm second in one process, with 15 ms added to each audit, on a busy machine. Each cell is six days after three fresh plans, as the change in radius:

| | Change | Sites moved |
|---|---|---|
| As shipped, in two series | −0.03 to +0.07%; −0.03 to +0.32% | 0 to 16 |
| Covering the stray drops at the earlier radius itself | +0.08 to +0.28% | 23 to 112 |
| Projecting straight to the earlier radius, which saves an audit | +0.01 to +0.65% | 1 to 99 |
| Leaving small violations to the next round, not to the cover search | +0.00 to +0.23% | 0 to 4 |

A fresh plan leaves no slack, so every quicker way down moves more sites than it is worth. With no net remembered, one run of an earlier version ended 0.22% high, with 8 sites moved; before projection repair that case was 3.5% high.
[cluster-factors.md](cluster-factors.md) has the runs on a cluster.

## Annealing with a price on moves

**Problem.** A day's new areas and the spare sites take about 21 of 2,000 sites. The cover search could free them only by moving four sites in five, and a warm plan never annealed.

**Decision.** Where hulls serve, a warm plan anneals from the earlier sites. A site within a tenth of the radius of an earlier one has not moved, so strain can spread over hundreds
of sites for nothing. Beyond that range it pays a `MovePrice`, which follows the number of moves towards a budget: 9% of k, or four for each site to be freed if that is more.
No trial may exceed the budget, though sweeps and the last removals may. One short stage from a lattice runs first. If it beats the earlier sites, or beats a short warm stage by 4%, the plan moves them all.

Two cores of a shared machine did all the runs. Options were compared without audits, on 667 million drops of courier-dense with k = 2,000, for 10 s on one thread,
which is under half of what the sites get of eight threads. Each cell is the rise over an earlier radius of 36.64 km on two different days, with the sites that moved.

| | Day one | Day two |
|---|---|---|
| A price that starts at 0.06 of a site's | 2.1% (92) | 1.5% (94) |
| ... starting at 0.15, and aiming at 70% of the budget | 2.9% (77) | 1.7% (78) |
| ... **starting at 0.06, and rim points weigh ten times as much** | 1.8% (96) | 1.6% (90) |
| ... and a first target 1.6% above the earlier radius | 2.1% (93) | 1.7% (90) |
| No budget, and a price of 0.02 | 1.05% (173) | 1.05% (146) |

On two parts of the country with k = 600, leaving one more site for polishing cost 0.4%, and the temperature and band of a fresh search 0.3%. The cover search rose by 1.1 to 1.3% there, and moved 480 of the 600.

**Wrong guesses.** We expected a high price to spend the moves better; it only blocked removals. And the same radii kept recurring, such as +2.06% and +4.2%. We took them for remote clusters that had
been left one site where they need two, which costs little in a sum of squares. Heavier rim points removed the worst of those, and did not lower the usual result.

### Whole plans

With 667 million drops in one process, 40 s on two threads stands for 10 s on eight. The earlier plan had 170 s on two threads, and 36.64 / 34.80 km = 1.053. These are single runs, and none was verified.

| | Radius and bound, km | Factor | Moved |
|---|---|---|---|
| Day one, a budget of 4.7% | 37.38 / 34.93 | 1.070 | 92 |
| **Day one, a budget of 9%** (by `maxMoved` 200) | 37.03 / 34.95 | 1.060 | 89 |
| **Another day, the same** | 36.99 / 34.91 | 1.060 | 91 |
| ... in 28 s, with cold code and no cached bitmap | 37.28 / 34.80 | 1.071 | 97 |

We had set the budget at the number of moves that we wanted. But early rounds move many sites that later come back, and a tight budget blocks them. With k = 600,
a budget of 36 in place of 27 took the rise from 2.1% to 0.7%, and moved 31 and 38 sites. **Missed:** the factor of 1.055, and nothing but `maxMoved` holds the moves under 5%.

### The bound

New places take sites from the rest, so the bound should rise with the radius. A search for discs now starts from the earlier certificate's rows and weights, and measures their holes again.
On 280 million drops with k = 600, after 120 s had proved 35.147 km, 12 s on one thread proved:

| From nothing | **From the rows** | ... held still for one round, or three, while balls are found |
|---|---|---|
| 35.222 km | **35.275** | 35.283, 35.287 |

Holding the weights was not worth its code.

### Never worse than the old sites

Setting spare sites aside leaves gaps, which a brief search may not close. So the planner goes back to the starting sites if the final cut shows that they are better. The certificate was always kept.
