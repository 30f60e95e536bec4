# A what-if starts from the nightly plan

> A local repair of its sites, its certificate carried over or proved again, and a ladder for other values of k

**Problem.** A plan was reused only for the very same question. One further depot meant a search from nothing: one second proved 1.2 to 2.1, and moved 1,850 of 2,000 sites.

All figures are from one process on four cores of a shared machine, with compiled code and no traffic, for k = 2,000 and one second.
*Dense* is 667 million `courier-dense` drops, whose base proves 1.0625. *Sparse* is 100 million `courier` drops, with 1.093. A loss is the factor less the base's.

## Where it sits

`WhatIfEngine` derives a draft, and hands it to the usual engine as if a helper had found it. So late drops, removals, the guaranteed factor and the limit on moves have no second code.
Other rules' engines get the base's sites as an earlier plan of other drops.

We first passed the carried certificate to every search that followed. For half of the base's k its bound is far too low, the search for a bound started from it, and a plan proved 1.58 where a fresh one had 1.08.
It now only competes at the end of a fresh search.

## Sites

An audit at the base's radius finds the drops beyond it. Each frees 16 to 200 sites, by how far beyond it is; the ring round them counts as fixed depots.

| Mean loss of a pin; of a closure (six to eight of each) | Dense | Sparse |
|---|---|---|
| **Polishing against hulls, 0.15 s** | **0.000; 0.000** | 0.014; 0.022 |
| The same for 0.3 s, with cooling, or with twice the sites | The same | 0.012; 0.015 with cooling |
| With a band of 4% | 0.002; 0.004, and 30 moves | |
| The usual search on the cached net, with an audit after each 0.15 s | | 0.015; 0.014 |
| The same first, and then with audits inside the search | | 0.010; 0.004 |
| **With audits inside from the start, for 0.5 s** | 0.007; 0.007 | **0.003; 0.002** |

We expected the net to be enough. A search reached the base's radius on it every time, and the audit then found 4% more, since each search had shifted every free site.
Audits inside count only once they have ended, so a search on the net alone follows if they were too slow.

The site that goes is the one that is missed least anywhere, which is often not near the change. For a closure a site is first put just beyond the ban, and held there.
Freeing 20 sites this way lost 0.06 to 0.36, so over 0.3% of them is left to the ladder or to a fresh search.

## The bound

**Carrying it.** Taking rows away makes no ball heavier. Every search of every release has 2²⁴ units to a full ball, so the weight that is left says for how many sites the bound holds.
Bases had weight for 2 to 15 sites more than their k, by luck. That pays for a further depot, and on sparse drops for an area. On dense ones two degrees square cost 30 sites, most of it in discs that only touch the area.

**Proving it again.** `Reproof` lowers the bound, scales the weights up, and runs the raster's proof on them. Only the rows are looked up; holes and weights are measured anew. So it also serves after a removal, and over files, where a base cannot be trusted.

| Bound lowered by 2% | Weight, dense; sparse | Seconds |
|---|---|---|
| The proof alone | 2,033; 2,029 | 1.0 |
| One small step first | 2,046; 2,040 | 1.3 |
| Three larger steps | 2,059; 2,058 | 1.6 to 2.0 |

An excluded area then loses 0.009 to 0.011, where a search in its own scope, with no summaries, lost 0.21 to 0.46. The first proof in a process takes 3 to 4 s, most of it in measuring holes.
It gives nothing until it ends, so it begins only if it should fit.

Not chosen: verifying a base over files with the verifier, which takes as long, and does not help a certificate that lacks weight. Nor a hash of the drops in each plan, which no verifier could check.
Solving the programme again near the change alone needs a moat of two radii, which by our estimate costs more than it gains.

**What stands in the way of one second** is the final tally, at 0.6 s of the 0.8 s on dense drops, and a new proof's four processor seconds.

## Another k

Each planner makes plans 4% apart, for 0.5 to 1.5 times the schedule's k, widest gaps first. The rung below gives the sites and the one above the bound, which costs 2%. The first is 2% above k, for local what-ifs.
They stay in memory: publishing them would fill the archive, and give a purge thirty more plans a night. So each planner makes its own, and a restart loses them.

## The default base

The catalog must find "the newest plan with these rules and this window that had no base" without reading bodies. So such a plan's header has a keyed hash of those, and the search for an earlier plan falls back to it in the same commit.
A test of the map found that two sites, asked with no seconds after a plan of one, came back as that one site: a factor of 1.69, where a fresh plan proved 1.004. Up to three added sites counted as a local change,
and the repair stops at the base's radius. Now derived sites that are half of k or fewer are given up, unless moves are limited. A small k that grows by less [had the same fault, with any seconds](../bugs/a-small-k-kept-its-base.md).
A base that cannot be read is passed over, unless it was named. Unlike a series' last plan, it owes nobody its ids.
