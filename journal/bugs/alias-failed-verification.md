# A plan with a load's alias failed verification

> VF1

**Found by.** An independent tester of the fixes.

**How it showed.** With a small load open, `verify --url` rejected a true plan that had been fetched with the plan token.

**Cause.** That token now gets an alias for the load's id. The verifier compared it with the archive's copy, which the export token gets with the id itself.

**Fix.** An alias matches a load with a default id and the same partition, rows and saved rows.

**Cost.** None.

**Tests.** `PlanFreshnessCheckTest`.
