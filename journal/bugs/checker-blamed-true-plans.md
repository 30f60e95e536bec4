# The checker blamed true plans for an unanswered batch

> K70

**How it showed.** A fault trial that never became healthy made 25 reports of inexact plans. Its record was lost, so a wrong answer could not be ruled out. An independent tester then lost every reply to one
batch, which was saved: 117 reports among 25 true plans, and none once that batch's receipt was added to the same history. At five reports a plan, the first trial would have had five such plans.
That explains it, and does not prove it.

**Cause.** `PlanCheck` knew only acknowledged batches. A trial ends by sending everything again, but a cluster that has not recovered answers none of that.

**Options.** Skipping every plan with a gap would blind the checker in just the trials that matter. Trying each choice for each plan by itself would let two plans give one version to different batches.

**Fix.** In the order of the plans, `SavedBatches.fillGaps` gives each unnamed version to an unanswered batch, if a choice makes the whole plan true. The choice binds all other plans. It never goes back on one, and tries
10,000 at most, so it can still raise a false alarm, but passes no plan that the batches do not explain. The trial still fails for not having recovered.

**Tests.** `HistoryCheckerTest` expected the false report. It now has a true plan that passes, and three false ones: no batch fits, the batch was sent after the plan, and two plans disagree.
