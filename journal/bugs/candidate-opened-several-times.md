# Under a capacity, one candidate was opened several times

> FL4

**Found by.** An independent tester, who rebuilt other tools' textbook cases.

**How it showed.** Three plots of 100 and a demand of 500 gave "5 candidate sites" and exit code 0. Two units at one address gave the first unit twice. A candidate that was a fixed depot was opened again.

**Cause.** The model had places, and no rows: any number of depots could stand at a place, and a site was named by the nearest row. The manual said so in one clause.

**Fix.** `Openings` counts the sites at each row. The annealer, the flow's site opener, bisection, the audit and the labeller all take from it, so there is one rule for which row a site is. Rows at one place may now differ in capacity, which was refused.

**The bound.** The old one stays true, since it is for a wider question, and the first idea was to leave it. That fails: three drops on one candidate of capacity 1 have a radius of 0 in the wider question, so nothing could be proved and the question was refused.
The proof now adds up the k best sites that can be had, in place of k times the best. In the programme that is an upper limit on a ball's multiplier; a ball at its limit may hold over 1, and its excess is paid from the total.
A first version gained nothing: prices were lowered until no ball was too heavy, so those balls never entered the pool. A ball that caused a lowering now counts as violated.
One of 4,000 small random cases still had no bound, since prices rise by a fixed step and little was lacking. `CandidateShortage` is the last resort for those.

| 4,000 drops, three quarters in one town; 150 candidates, k = 60, `1.2x`, 2 s of counted work | Radius | Bound | Factor |
|---|--:|--:|--:|
| Any number at a candidate | 0.175 | 0.144 | 1.215 |
| One, with that first version | 0.293 | 0.138 | 2.12 |
| One | 0.293 | 0.287 | 1.022 |
| Two | 0.236 | 0.231 | 1.025 |

Where the limit hardly binds (60,000 `courier` drops, 1,500 candidates, `1.5x`, a cover of 98%, 1 s, four seeds), the search is as noisy as before. At k = 150 the radius was 158 to 169 km, and is 150 to 169; at k = 8 it was 746 to 812, and is 757 to 854.
With 300 candidates it was 131 to 144 km at k = 150, and is 140 to 158; 300 km took 44 to 69 sites, and takes 50 to 71. How much of that is the harder question, and how much a weaker search, was not separated.

**Formats.** A question has `perCandidate` only above 1, so other questions keep their bytes, request ids and series. Writing it always was the alternative, and would have stopped such questions during an upgrade.
An old plan's question therefore reads like a new one, and the plan itself states the limit. One that does not is from before level 7: it verifies, and its summary says that it has no limit. At level 6 a new planner keeps the limit, but neither states it nor uses it in the proof.

**Tests.** `CandidateLimitTest`; `CapacityBruteForceTest`, whose exact solver now has the limit; `CapacityIT.aClusterOpensACandidateOnlyAsOftenAsItMay`.
