# Shorter trips

**Problem.** A plan could be optimal and unusable. With candidate sites and one remote order, every choice of the other sites ties. On real Brazilian orders
the mean trip was 161 km where 47 was possible at the same radius; `ties-drops.csv` is the small case, with 33.7 km for 476 m.

**The summary.** `CountedCells` has the weight and the box of each occupied cell of one level of the nested grid. Weights are integers and boxes unite,
so any tree gives the same result: that of the finest level that fits the budget. A centroid would place a cell better than its box's middle, but its sums depend on the order.
Cells that are finer where the weight is were not built; a city is as coarse as the country.

| Option | Verdict |
|---|---|
| Improve the sites on the final cut | It would hold the reservation, and use up the cut's five seconds |
| **Improve the draft on the search's cut** | Chosen. Late drops, removals, the limit on moves and the final audit treat it like any draft |
| Keep a margin of the net's error, and need no audit | The coarse net's error is a large part of the radius, far more than any slack |
| **Move against the known drops, audit, and take back the sites that uncovered one** | Chosen. A round took two or three audits, and kept most of its gain |
| Spend 5% on shifts alone | 2,000 sites: 12% off the mean in the first round and 3% in the second |
| **Search again with fewer sites, and give the others to the busiest places** | Chosen as well. 5% freed 167 of 2,000 sites, and one round took 40% off the mean |
| A term for the mean in the annealer | Not built. A prototype gained 10 to 17% at the same radius that way, which this does not |

**Measured** on 4 million courier drops in files, k = 2,000, 10 s, four cores of a machine that was busy with other work, alternately. The means are sampled, to about 0.5 km.

| | Radius, km | Factor | Mean, km |
|---|---|---|---|
| 0.1.0 | 32.10, 32.33, 32.00 | 1.074, 1.096, 1.070 | 18.5, 18.2, 18.9 |
| Default | 32.13, 32.20, 32.69 | 1.080, 1.084, 1.130 | 18.6, 18.8, 18.5 |
| `--shorten-trips 5%` | 34.91, 34.57, 35.17 | 1.203, 1.196, 1.304 | 12.0, 12.5, 19.2 |

The default gains nothing here: every site is needed for the radius, and 4% of the time is hardly one round. Its cost in factor is below the spread of these runs, and so not measured.
The option's radius is 8 to 10% above the default's, not 5%, because the first search and the bound have half of the time. In the last run it gained nothing; why is not known.

Against brute force, on 150 cases of 8 candidates and 12 weighted places: the radius was always within the share of the least. The mean was the least possible in 137 by default,
0.3% above on average, and in 135 at 20%, 0.9% above. The search moves one site at a time.

**What failed.**

- A site that may stand anywhere ended exactly on the limit, was rounded over it, and was taken back in every round. It now aims a ten-millionth inside.
- Under `maxMoved` the search for the radius used up the moves. With the option, the starting sites are now the start whenever they are within the share.

**Warm plans.** A search from shortened sites does not win all of the share back, so granting it again would raise the radius from plan to plan. An earlier plan's sites stay while they are within the share,
and otherwise the limit is no more than that plan's radius or factor. A series that began with no slack therefore gets none until `--fresh`. Sites given by `--from` have no such history, and do get the share again.

**Late drops.** They may need the slack that went to the mean, and the repair ignores a growth under 0.3% and has little time. So a default plan goes back to the search's own sites if those are over 0.1% better on the final cut.
That does not make it equal to a plan without the step, whose repair starts elsewhere: of 24 plans of 20 sites with 2% of late drops, measured without this, five were up to 0.8% worse and two up to 0.7% better. Three of the five were run with it, and stayed as they were.

## Warm plans keep their time

At first every default plan left 4% of its time for this. `HullMethodTest`'s warm plan, on counted work, then moved 16 sites of 150 where it had moved 13, and its radius was 0.2% larger.
Switching off the shortening alone changed nothing, so the shorter search was the cause, and the time had bought nothing. That is one case, and may be the annealing's luck.
But a warm plan moves sites only for 2% of the mean, which is rare, so by default it now shortens only in time that its search leaves over.

**Under a cover, and with time left over.** An analyst's tests found two faults. Once the radius was proved, shortening got one second even when it was asked for; it now gets all that is left.
And a cover with a remote drop returned 2 sites of 20, since no more were needed. `CoverTrips` now gives the same search the drops that are covered, with the cover's exact radius as its audit. It runs only when a fresh search has ended early, and not yet under a capacity.
