# The least mean and the least cost

Planners ask how many depots pay, and which to close. Two prototypes had shown that a price for each cell proves the mean and the cost more tightly than balls prove the radius.

## The choices

- **An engine of its own.** One programme of prices for all rules had been tried for covers, and not kept.
- **The verifier measures the cells, and not each pair of a drop and a site.** Pairs would be some fifty distances a drop among candidates, and do not extend to sites anywhere. A weight, a centroid and a spread for each box add up across shares.
- **The file has only boxes, weights and prices.** The verifier derives what a depot may earn from the bound that is claimed. A longest trip and a cover were added later with no new field, and a capacity's level follows from the prices too.
- **A cell's spread is in the bound.** The prototype bounded a cell on the edge of a catchment by its reach alone. On paper, for even squares, the loss falls from 2.75/n to 1.75/n with n cells for a site. A full covariance would gain a fifth more, and the sharpest bound for a variance and a range a twelfth. Neither was built.
- **Moments are doubles, not integers.** Exact sums need 128 bits. Taken from the box's corner and merged by Chan's rule, their error is far below the 1e-7 of a box that the proof gives away.
- **The value is a second pass over the drops.** Centroids bracket it only to about 0.3% with 200 cells for a site, where a thousandth is promised. The sum runs before the final cut, and the nodes' cache of results then adds only the new segments. Under a cover, late drops move the radius, so the drops well inside it are summed by a query that stays the same.
- **Late drops lower prices; they are not proved again.** A box pays only the weight that was searched, and its price falls by as much as the new weight can move its centroid and spread. That takes a recount of the coarse boxes, and no scan or sweep inside the five seconds.
- **One iteration for candidates and for sites anywhere:** a primal-dual method over a working set, with an exact step for each price and diagonal steps for the openings. Only the source of new sites differs.
- **A longest trip is kept by cells that a site reaches wholly, and then by audits.** If k binds, the search for the least radius first finds sites that keep it, and those are the fallback.

## Measurements

One run each, in one process, on four cores of a machine at a load of 50 to 80 on 32. The drops are `courier-weighted`, and k = 2,000. Candidates are 50,000 places drawn by population.

| Drops | Question | Asked, taken (s) | Factor |
|---|---|---|--:|
| 100 million | Mean | 10, 8.5 | 1.018 |
| | Among candidates | 10, 10.4 | 1.013 |
| | Cost, 2,179 depots | 10, 8.4 | 1.023 |
| | Mean, k = 200; 5; 20,000 | 10, 9.6; 9.8; 18.4 | 1.003; 1.0001; 1.36 |
| 667 million | Mean | 10, 13.3 (18.0 in a cold JVM) | 1.035 |
| | Mean; among candidates; cost | 20, 20.0; 19.8; 19.3 | 1.013; 1.008; 1.019 |
| 20 million | Mean under 99%; cost under 99% | 10, 11.8; 9.5 | 1.018; 1.022 |
| | Mean under 99.9%, among candidates, with 300 fixed depots | 10, 10.3 | 1.014 |
| | Cost within 60 km; within 40 km among towns | 10, 10.0; 9.9 | 1.08; 1.33 |

The rows for 667 million were not verified; plans of the same kinds on 10 and 20 million were. Three nodes on those four cores, with 10 million `courier-dense` drops and batches arriving, proved 1.038 and 1.012, and the second was verified. Their first question, just after the load and with no AOT cache, was refused after 18 s of search. A late search has since been made to hurry.

**Against HiGHS** (`lab/peers/highs small 100`: 150 drops, 50 candidates; mean or own costs, fixed depots, a limit on k, a longest trip). In 99 cases the value was the optimum to five decimals, and the bound at least 0.996 of it. One case was impossible, and was refused.

Timed with `lab/peers/highs race`, on a machine at a load of 190, so that both were slowed: for 2,000 drops, 300 candidates and k = 30, depot's whole command took 8 s on one thread and proved 1.00005. HiGHS, on the strong formulation through SciPy, had proved no optimum after 240 s. For 5,000 and 500, depot took 12 s and proved 1.0005. The largest size that HiGHS finishes was not found.

## What stands in the way

- **Opening leaves.** On 667 million drops the two passes take 3.7 and 5.7 s of four cores, so ten seconds leave the search nothing. A leaf's records alone cost 6 ns a drop, and its places about 15. Centroids in the segment's nodes would spare most of both passes, at the price of a new format.
- **Cells for a site.** The loss falls faster than the estimate above: the factor was 1.34 with 19 cells for a site, 1.11 with 38, and 1.013 with 200. A plan travels in one message, which limits it to 600,000 cells. So k = 20,000 proves 1.36, and 100,000 only 3.5.
- **A longest trip loses in the first order,** on both sides: the plan counts on the cells that a site reaches wholly, and the proof on those that it touches. Within 40 km the two programmes opened 3,295 and 2,578 sites.
- **A million candidates** took over 20 s on a machine at a load of 200, since each proof is several passes over all their pairs.
- **Not built:** a capacity, which needs an assignment of least cost and not of least radius; and roads, whose summary has no sum of the legs. So the published optima of the `pmed` graphs were not tried.

## What each change gained

| Change | Before | After |
|---|---|---|
| Merged cells use an estimate of their earnings, and not the proof's bound; candidates (the first run was also cold) | 1.036 | 1.021 |
| That, and 400,000 cells for 240,000; anywhere | 1.026 | 1.016 |
| 400,000 cells, and a working set kept to sites within 3% of paying; candidates | 1.021 | 1.013 |
| Price steps of 0.05 or 0.2 for 0.1; 12 iterations a round for 24 | | within 0.001 |
| Leaves that are only added up skip the check of their order (moments, ns a drop) | 41 | 20 to 25 |
| The same, with bisectors to prune sites and a looser tangent plane (sums) | 71 | 29 to 36 |
| Prices are lowered where candidates earn too much: 100,000 for k = 150, no time; a million | 1.23; no bound | 1.08; 1.03 |

## Wrong guesses

- A pass was expected to cost 13 ns a drop. Opening a leaf alone took 25 to 36.
- The first verifier counted each of two candidates at one place, and rejected true bounds. Brute force on lattices found it.
- The k greatest profits were taken to need no mending. Among a million candidates, all k stood in a few spots where the prices were a little high.
- The series for an arc's excess over its chord was applied beyond a diameter, and fed back into the ranges until they overflowed. Only drops all over the globe showed it.
- A price that overshot to zero took its range with it, and then needed hundreds of rounds to return: 3 of 2,000 tiny cases ended 7 to 22 times above the optimum. A range now shrinks to a third at most.
