# Outputs destroyed inputs, and earlier plans stayed (IN8, IN9)

> IN8, IN9

**How it showed.** `--out` deleted an input named `discs.csv`, and overwrote one that was found in a directory. `--rejects` replaced a plan's sites.
After a curve, an earlier `plan.json` stayed and passed for the new one, and the other way round.

**Cause.** The list of a plan's files was incomplete, only arguments counted as inputs, and nothing removed the other layout.

**Fix.** `InputPaths` compares every file that may be written or deleted with every file in the inputs, and with the rejects. `PlanOutput` first
removes the earlier plan, and the plans that the earlier `curve.csv` lists.

**Cost.** A plan deletes an earlier curve in its directory.

**Tests.** `OutputSafetyTest`.
