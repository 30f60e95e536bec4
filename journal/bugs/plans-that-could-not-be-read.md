# Three kinds of plan could not be read back

> Found by an independent tester, and the third by writing and reading random plans

Reading a plan checks that it agrees with itself. A cluster publishes a plan without reading it, so a check that is wrong leaves one that answers 500 for good. So does the next plan of its series, and a purge cannot examine it. Over files, `depot verify` rejects a true plan.

| Plan | Cause | Fix |
|---|---|---|
| By road under a cover, with weights and a drop that no road reaches | The weight was compared before the cover's details were read, and they hold what no site serves | It is compared once, afterwards, for each k |
| With `--depot-cost column`, read without its rows, as for `sites.csv` and look-ups | Its sites stand in for the candidates, and were fewer than the costs | They are repeated to that number |
| With a factor over 5·10¹¹, as when a depot costs 10¹⁸ | A factor is rounded up to the next double, which is then more than the allowed 0.0001 away | The next double is allowed |

No stored byte changes, so plans that are already published become readable.
For the second we did not drop the check of the number of costs: the verifier relies on it. Nor did we read the whole body, which can be a hundred times larger.

**Why tests missed them.** The seeded tests verify a plan as the planner returns it, and never write it. `PlanBodyTest` now has all three. About 1,200 random plans were then written, read whole and from the front, verified and drawn, and only the third turned up.
