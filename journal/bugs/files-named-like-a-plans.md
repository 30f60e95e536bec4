# A user's file was taken for a plan's (IN6, IN8)

> IN6, IN8

**How it showed.** A user's `candidate-sites.csv`, `discs.csv`, `kernels.txt`, `sites.geojson` or `columns.json` in `--out` was deleted by a plan that had no
such file. In a directory of drops that also held a plan, the first two were left out of a complete plan.

**Cause.** A file counted as a plan's by its name alone.

**Fix.** `PlanFiles.isOfPlan` asks `plan.json` whether the plan has that file, and knows `columns.json` by its content. Only then is it deleted, or passed over.
A `plan.json` that is not a plan's counts as a damaged one, which may have had any file, only if a certificate is beside it.

**Cost.** If `plan.json` has been removed, the plan's optional files stay beside the next one, which does not read them. [They refuse a directory of drops](tables-left-of-a-plan.md).
A user's `columns.json` that stays beside a plan can make `depot verify` and `depot assign` refuse it, until that file is moved.

**Tests.** `OutputSafetyTest.aPlanDeletesNoFileThatNoPlanWrote`, `OutputSafetyTest.aPlanJsonOfSomethingElseCostsNoOtherFile`, `OutputSafetyTest.theFilesThatOnlyTheEarlierPlanHadGoWithIt`,
`MisreadInputTest.aFileThatThePlanBesideItDoesNotHaveIsReadOrRefused`.
