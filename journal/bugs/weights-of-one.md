# Rows that all weighed 1 were weighed by their counts

> AN1, AN2

**Found by.** An independent tester of answers.

**How it showed.** 300 rows of weight 1 with counts weighed 1,392. Ten addresses with two drops of 0.5 each weighed 20 in an export, and after `depot backup` and `depot restore`.

**Cause.** `Drops.Builder` left out the column of weights while every row weighed 1, but a missing column means that each *drop* weighs 1.

**Fix.** The builder leaves the column out only while each row weighs its count. Readers of files and of segments also add up their own totals, and stop if the built rows have others, so `verify` does not rest on the builder. A backup store copies segments, and was never affected.

**Cost.** None.

**Tests.** `ConservedColumnsTest`; `WeightsIT.weightsOfOneAreNeverTakenForCounts`.
