# Capacities: an assignment of boxes, and prices beside the rows

On the courier's drops the busiest of 2,000 depots gets 119 times the mean demand. With a limit, a drop no longer goes to its nearest site, so the audit, the proof and both searches change.

## The choices

- **Every served drop is in a listed box.** Letting unlisted drops go to their nearest site would save rows, but needs a filter that hides boxes from every audit, and a rule for ties between stacked depots.
- **The final cut takes two queries for the assignment.** One corner of each cell is a pivot, and `PivotCellsQuery` returns the largest grid cells with at most one pivot: the old cells, and new ones for late drops.
  The flow goes on from the old assignment. `TripQuery` then counts each box's drops and finds each site's farthest.
- **The flow is parametric, with arcs on demand.** A cell has arcs only to the depots that it needed, so one remote drop that sets a long radius does not join every cell to every depot.
- **Pieces, in place of groups.** Two distant towns of 1.1 capacities need four depots, and a linear programme proves 2.2 at every radius, so no bound at all for k = 3.
  A box therefore counts once for each depot that its demand takes. That is local to a row, and the verifier need not show that no ball touches two groups.
- **Prices stay fixed during a sweep,** at most 1 for a full depot, so the sweep mends only rows and remains a proof in one pass.
- **No factor is guaranteed beforehand.** Khuller and Sussmann's construction was not built: it does not survive unequal capacities or a cover.
- **A candidate may take several depots,** so the bound holds under either reading.

## What failed

All on `courier`, 100 million drops, `2x`, 600 rounds of annealing; single runs.

| Tried | Result |
|---|---|
| Multipliers without limit, for cells and for audited drops alike | A multiplier above 1 rewards supplying a cell twice, and one that fades makes an island's only depot look worthless. At k = 700, holes of 110 to 460 km for a radius of 76. Multipliers now stop at 0.1, and the stiffness grows instead |
| Cells alone | Shares of a cell add up even where they are the same part of it. At k = 2,000 the radius was 88 km for an estimate of 42. Audited drops now pull at their nearest site |
| One stiffness for each cell | An island of three cells lost its depot: 116 to 152 km at k = 700. With one stiffness for the cells of each neighbourhood, rims counted short where depots stack, and no relocation late in freezing: 81 to 82 km |
| A final stiffness of 30 for mass, and 10 when freezing begins | 81.9 km; with 100 and 20, 78.9 |
| Keeping a moved site in place for a while | A ratchet: the estimate rose from 76 to 86 km |
| Withdrawing a depot's supply while it walks, on several threads | Neighbours saw a shortage of 2 to 8 depots that was not there. Writing only the difference, with neighbours on one thread, leaves 0.3 |
| Freezing again whenever any gap is left | 43.3 km became 48.1 at k = 2,000. One site in 150 is now kept for such gaps |
| Annealing alone for 2 to 7 places | A fifth of the cases were over 1.55 times the optimum. With `SwapSearch`, nine in ten are optimal |
| Counting as left out only the need above the greatest price | Stiffness stops growing at that price, so the count was near 0 and the price never rose: 144 km, where 125 is found now, for 16,474 towns, k = 200 and 99% |
| For a radius, cooling at 98.5% of it | Freezing lengthened it by 5%, and every small hole then cost a site: 3,594 sites. Cooling at 92% gives 2,349 |
| Every depot lists every cell in its reach | For 300,000 drops, 3,000 depots with a radius of 20,000 km filled a heap of 1 GB. Cells now become coarser while the lists pass 1.5 million entries; `courier` at `1.25x` has 0.6 million |
| Keeping spare sites under `1x` | The others could not hold the weight, so the radius grew without end, and with it the lists. They are now overfilled by up to 1.5% while they anneal |
| `nearestDrop` from a site's own boxes alone | In 5 of 528 small plans a site stood on a drop that another depot served, and a warm plan kept such a site after the drop's removal. A third query on the final cut finds them |

## Measurements

100 million drops, of which a tenth were picked by population and weigh 171, and k = 2,000. One process with four threads on three busy cores, for 40 s; single runs, on the seed that was used for the last tuning.

| Question | Found | Proved | Ratio |
|---|--:|--:|--:|
| `2x` | 44.81 km | 37.97 km | 1.18 |
| `1.25x` | 60.84 km | 49.19 km | 1.24 |
| `2x`, and a cover of 99% | 28.69 km | 22.78 km | 1.26 |
| Fewest sites for 40 km, each with a thousandth of the weight | 2,349 | 1,878 | 1.25 |

Verifying such a plan took 26 s for the drops, and 5 s for the certificate. Most of the gap is probably the bound's, which has no solid discs.
Three runs with other temperatures, shares of cooling, first steps and numbers of rows gave 1.18 to 1.20.
