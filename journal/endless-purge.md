# A purge did not end while plans and removals went on

PC7.

**How it showed.** It withdrew 13 plans that were made after it began, and exited 1.

**Cause.** Each round examined every plan against a new cut, and so found later removals.

**Fix.** A plan is examined only if it covers some partition from before the removal that the purge began with.

**Cost.** None.

**Test.** `NodePurgeTest.aRemovalAfterThePurgeBeganWithdrawsNoLaterPlan`.
