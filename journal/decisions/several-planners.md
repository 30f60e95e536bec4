# Several planners on one question

> Idle planners run the search too, on the same cut, and the best sites go with the best certificate

**Problem.** On 99 machines the median factor was 1.077, the first plan's 1.116, and that after a takeover 1.113; 14 of 32 plans were late. The planner's machine was slow, and two warm planners stood idle.
[Splitting one search](search-on-workers.md) over many nodes had gained nothing.

## The design

- **One cut.** The planner that was asked pins, and sends its helpers the question, the id of the earlier plan and that cut. Helpers pin nothing, and publish nothing. So a helper's certificate is about the same drops, scope and window as the planner's own,
  and meets the same test: the final cut must descend from the searched one. A purge ends a helper's search and forgets its results.
- **The planner pulls.** One long poll for each helper brings new sites, and a certificate only if it beats the best so far. A dead or slow helper is not waited for, and once any has finished, the planner's own search gets no overtime.
- **Whole machines.** Helpers take the sites and the bound in turn, [each with all its threads](rim-drops.md). The planner divides its threads as before, and so does a helper that is the only one.
- **The bound goes on during the last step.** A certificate needs no audit. So sites are due when the final audit begins, and certificates only just before publication.
- **A helper outlives the planner.** The successor is the first helper. It begins no search, but polls the same ones, its own among them.
- **A helper gives way** to any other question, takes no slot, and stops if its heap runs out. It declines if it has no summaries, [unless it is the first in its zone](fetching-in-order.md). Planners on one host do not help each other, and questions of up to five seconds get no help.

## Measured

`lab/run focus`: one process on a quiet 32-core AMD EPYC, 667 million `courier-dense` drops, k = 2,000 with no spare sites, eight threads for each search. These searches' results were not verified.

| 7.5 s | Runs | Radius, km | Bound, km |
|---|--:|---|---|
| Two threads for the sites and six for the bound | 12; 6 | 36.67 to 36.78, median 36.695 | 34.66 to 34.69, median 34.68 |
| All eight for the sites | 12 | 36.62 to 36.68, median **36.645** | |
| Seven for the bound | 6 | 36.73 to 36.87 | 34.69 to 34.71, median 34.70 |
| ... with no first stage | 6 | | 34.73 to 34.74, median **34.73** |
| Six for the bound, with no first stage | 6 | | 34.71 to 34.72 |
| **4 s, as on a machine half as fast** | | | |
| Two and six | 6 | 36.73 to 36.79 | 34.55 to 34.57 |
| All eight for the sites; seven for the bound | 6 | 36.66 to 36.69 | 34.57 to 34.60 |

| From those medians | Factor | Gain by itself |
|---|--:|--:|
| One planner at half speed | 1.0636 | |
| One planner, or the quickest of several | 1.0581 | 0.0055 |
| Five that each divide their threads: about the best of five | 1.0572 | 0.0009 |
| A whole machine for the sites | 1.0567 | 0.0014 over one planner |
| ... and one for the bound | 1.0561 | 0.0006 |
| ... whose first stage the planner's own search makes needless | **1.0551** | 0.0009 |

A cluster's four spare sites add 0.0014. A second more for the bound is worth about 0.0007 at this length, by the two rows above.
Going on during the last step gives it about one, and skipping the audit of greedy sites gives it that audit's time: 0.2 s on one machine. Neither was measured by itself.

**No helper has yet finished a useful search on real machines:** in two runs [they were still cold](../bugs/background-work-at-once.md).

**So with spare sites on eight cores the limit is about 1.056** on these drops, [also with the rim](rim-drops.md). Ten minutes prove 1.047. [The solver's settings no longer matter](finding-discs.md), and what is left of the bound needs summaries four times as large.

## Against choosing the quickest planner

| | The quickest | Helpers |
|---|---|---|
| Factor, all warm and alike | 1.058 | 1.055 |
| A planner that slows down or dies in mid-plan | Up to 1.11 | The others' results |
| It needs | A measure of speed, which a host changes from minute to minute | Nothing |
| The crowd's planners | Lose nothing | A question finds a helper as idle as before, and waits only for its search to stop |
| The crowd's data nodes | One search's audits | About as many again for each helper, in that helper's zone |

With fifty users asking every minute no planner is idle, and nothing changes. That is by design, and `lab/run crowd` was not run: its planners share a host.

## Ending on time

The margin went by the median of five plans, so half of them were late. A question of eight seconds or more now leaves what the slowest of the last eight needed, and 0.3 s; the first leaves a second. The final cut begins as early as the last ones needed.

`lab/run reach --workload courier-dense --drops 667000000 --threads 8 --traffic 463 10`, the first plan after the load, on one machine and so with no helper. Alternately, all verified:

| | Wait, s | Factor |
|---|---|---|
| Before | 9.50, 18.54, 15.15 | 1.0675, 1.0755, 1.0769 |
| After | 8.84, 8.89, 8.96 | 1.0701, 1.0709, 1.0693 |

In the two late plans the search was on time, and pins then took 8.9 and 6.0 s. We do not know why, and nothing here would have prevented that: the later build also has shards and other changes to pins, or it was lucky.

## Not built

| Option | Why not |
|---|---|
| Exchanging the best sites in mid-search | Each stage reheats, so its start hardly matters, and the runs differ by 0.02 km. Not tried |
| A part of the map for each planner's bound | The gap between parts would lose about 1% of the weight, and three times the work gains 0.003. Estimated |
| Deleting the standby | It still serves short questions, covers, capacities, roads, curves, and clusters with no idle planner |
| Helpers that pre-empt what-ifs for the schedule | A long nightly plan would then leave the crowd one thread on every planner, to gain 0.003 |
| An early audit, a pin in one trip, a search on a recent cut | Each would give the search under a second, or 0.0007. The bound's helpers now use the last step's time anyway |
| `weighted` in the pin | Its query runs beside the final audit |

## Under faults

`HelpingPlannersIT` kills the planner in mid-search. On nine nodes sharing a crowded machine, `lab/run regions --own-cores --verify` gave six plans, one with its planner killed after 5 s; that one came after 9.5 s, and all were verified.
In a later run, with k = 200 and so no spare sites, such a plan came after 11.55 s. Its successor had never timed a commit, and so did not begin its final cut early; a planner now starts from a guess. That run's three plans were verified too.
One trial of `planner-lost`, with helpers forced on and questions of 7.25 s, failed its check of recovery: a plan was refused, and the catalog had no leader 60 s later. The machine had 240 runnable threads on 32 cores,
and the cluster had taken 56 s to become healthy before any fault. Its 22 plans were right. It has not been repeated.
