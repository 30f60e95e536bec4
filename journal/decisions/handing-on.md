# Handing a plan on

> Lasting ids, sampled distances with a stated error, and several values of k as one entry in the archive

**Problem.** A new user's airports went in with names and came out as coordinates. No file said which depot served a drop. The summary hid that one depot served 113 times
the mean. And a loop of plans over k gave a larger radius for 3,000 sites than for 2,500. The options below were weighed on paper, except where there are figures.

| Question | Rejected | Chosen |
|---|---|---|
| Percentiles of distance | An exact histogram: the counting audit is quick because it leaves most subtrees unopened, and this would open them. A second query: one more round trip within the final cut's five seconds | The counting audit samples one drop in each run of 2ⁿ that it counts, and descends by rank into unopened subtrees. Errors are from Bernstein's inequality, so the verifier can hold a plan to them |
| A site's nearest drop | Among all drops: every partition would search for every site | Among those that it serves, in the same traversal. That goes farthest first, the worst order for this, so unopened subtrees are put aside and searched nearest first |
| Ids | From the site's grid cell: a step over a cell's edge would change it. An optimal matching: more code, for pairs that are nearly always plain | Greedy matching to the plan that the search started from. A fresh plan may use no earlier plan, so it numbers its sites anew |
| Names on a cluster | Added by the command afterwards: the archive and the map would lack them, and `verify --url` would find two different plans | Columns travel in the question, and the plan keeps the chosen rows |
| Several k on one cut | A published plan for each: if the third were refused, a refused request would have published two, and `latest` would pass through each | One entry in the archive, which holds the others. The rules of publication are untouched |
| The search for each k | Starting from the last k's sites: those come with a penalty on moves, meant for nightly plans | Separate searches with equal time. Each plan then takes better sites from a smaller k, or a better certificate from a greater |

**Limits.** The final audits of a curve run one after another, and must all fit in the five seconds; a second attempt audits only what is new. A curve has no standby's draft, so a lost planner restarts it.
An id is used again only if the site with the greatest id closes in a plan that opens none.
