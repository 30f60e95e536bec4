# Starting from given sites, and limiting moves

> The local phase of a warm start takes the limit, and the final audit checks it

**Problem.** A warm start weighed moves against the radius by a fixed penalty, and existed only on a cluster. A planner could not say "change at most 20 depots".

`from` gives the starting sites, and `maxMoved` limits those that end over a tenth of the final radius from all of them. The warm start's local phase then has all
the time, with the limit in place of its usual 8%. The planner counts again after the final audit. If late drops have broken the limit, it goes back to the starting sites and moves only
what the guaranteed factor needs. If that fails too, the question is refused. `depot verify` checks the limit where the question holds the starting sites.

Radii in km, for 200,000 courier drops, k = 400 and one second of counted work, starting from farthest-first's sites (113.3 km). Brackets have the sites that moved.

| `maxMoved` | 0 | 20 | 40 | 120 | 240 | none |
|---|---|---|---|---|---|---|
| Moves judged by the last audited radius | 110.4 | 105.2 (20) | 103.1 (40) | 110.4 (5) | 89.1 (237) | 85.9 (323) |
| ... and no repair by projection | 113.3 | 105.4 (20) | 110.8 (5) | 110.8 (5) | 110.8 (5) | 85.9 |
| **Judged by the sites' own radius on the working set** | 110.4 | 105.2 (20) | 103.1 (40) | 96.4 (119) | 89.1 (239) | 85.9 |

**Wrong guess.** We blamed the projection, whose short moves add up. The cause was that the threshold of a move shrinks with the radius, so the search
ended on sites that the planner then had to reject.

Where drops fill an area and the starting sites are good, [annealing](warm-plans.md#annealing-with-a-price-on-moves) takes nine tenths of the limit as its budget. `QuestionsIT` tries both options on a cluster.

A refusal means that no plan was found, not that none exists. Under a limit, no sites are kept [spare](new-places.md), since freeing them would spend moves.
