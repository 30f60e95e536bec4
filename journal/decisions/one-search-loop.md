# One model and one search loop

> Rules fill a model; a loop drives engines through the same five steps

**Problem.** Eight strategies each chose their own start, kept their own best sites and bound, told the standby and the user in their own way, worked out their own time, and had their own idea of when a final cut needs another search.
A design review counted that, and of ten pairs of rules two worked. The copies had drifted apart:

| Drift | Where |
|---|---|
| `--factor` did not stop a search for the fewest sites | Covers and capacities |
| A later run replaced the best sites with *more* sites | Capacities with `--radius`: 49 greedy sites became 60 |
| A standby got no drafts | Roads |
| Progress counted from the start of one k's share | A curve under a cover |

**What was built,** by moving code.

| Part | Owns |
|---|---|
| `Model` | The rules, read in one switch; the allowance; the factor at which to stop; the guarantee |
| `Origin` | A lost planner's draft, an earlier plan or given sites, and which of them outlive a removal |
| `BestSoFar` | The best sites and the best `Bound`, ranked apart, for either goal |
| `SearchReports` | Progress, and drafts for the standby |
| `SearchLoop` | The takeover's cut; the search's seconds; noticing a removal; whether, how often and how long a final cut is searched again |
| `Engine` | `start`, `improve`, `polish`, `absorb` and `audit`, for one kind of model |

**Options.**

- *An engine that is only `start, improve, prove, audit`,* as the review sketched. Late drops need a step of their own, and it needs three answers: covers keep their sites, capacities extend a flow that may fail, and roads must search if the guarantee is lost.
- *A loop that runs the two searches side by side itself.* Roads alternate them on shared state, and covers share a trial of the plain searches between both sides. So `improve` gets all the threads.
- *A best-so-far that is generic in its sites and proof.* Only a capacity has more than a `Solution`, and it keeps its assignment beside that. One `Bound` interface, which the boxes had already, serves every certificate.
- *One policy for all final cuts.* Taken for k sites: at most two repairs of 0.7 s, when late drops fit poorly or a removal has raised the factor by a tenth. Capacities at `--seconds 0`, and roads, now get those too.
  The plain search times its repair by its tallies, and says so in its `SearchTerms`; it had no limit on their number, which only a third attempt to publish can notice.

**What did not move.** `MoveLimitRepair` and the spare sites of `LateDropRepair` measure to the nearest site, and stay in that engine.
Each engine for a radius still has its own search over the number of sites. Merging any of these changes results, and belongs with the work that needs it.
The review expected 900 lines fewer. The package has about 450 more: the engines lost their copies, but the steps now have names, records and comments.

**Measured** on counted work, one thread and one seed. All eleven cases of `QualityGateTest` give the same sites, radius, bound and weights, bit for bit.
59 other questions (60,000 `courier` drops, or 3,000 on a grid of roads; 0 and 1 s; those for k also warm, with more drops) all verify. Every radius for k sites is unchanged. Those of 1 s:

| Question | Before | After |
|---|--:|--:|
| Cover of 99%, k = 8; 150: factor | 1.015; 1.087 | 1.015; 1.087 |
| The same, warm | 1.019; 1.092 | 1.019; 1.092 |
| `1.5x`, k = 8; 150 | 1.106; 1.373 | 1.114; 1.373 |
| `1.5x` with that cover | 1.069; 1.168 | 1.070; 1.168 |
| Roads, k = 20: fresh; warm | 1.018; 1.017 | 1.018; 1.017 |
| 300 km: sites, plain; under the cover | 44; 29 | 44; 29 |
| 300 km, a capacity of 1,500: alone; with the cover | 66; 58 | 63; 52 |
| The same among 300 candidates, with a cover of 90% | 60 | 49 |
| 300 s by road | 22 | 22 |

With drops arriving during the search (4,000, and 0, 3 or 25 new towns; k = 40 and 300; plain, a cover and `2x`), all 18 plans have the same radius, bound, work and number of queries as before.

The bounds of boxes are not reproducible even on one thread: with no change to their code, that for `1.5x` and k = 8 gave 1.106 and 1.113. The cause was not sought. The three gains are the second drift above.

**For what comes next.**

- *Several planners.* `BestSoFar.offer` takes sites and bounds separately, from any thread, and each search stops on the joined factor. What is missing is the way in from `DraftHandover`, and for a capacity a flow for foreign sites.
- *What-ifs* are one more source in `Origin`. *A local change for late drops* is `absorb`.
- *A mix of rules* is a model for which `Engines` has a choice; shorter trips under any rule are `polish`.
- *Least cost* is a third ranking in `BestSoFar`.

**Tests.** `SearchLoopTest` asks the same of every engine. The other tests of the planner are unchanged.
