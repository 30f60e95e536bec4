# The verifier passed over some statements

> IN10, PL5, KN6

IN10, PL5, KN6.

**How it showed.** `depot verify` and `KCenter.verify` accepted a false movement, town, name, sample size, version 0 or `leastSites`, a false plan for a smaller k, and a plan that called a file missing.

**Cause.** Nothing tied the fields of a plan to the checks, and reading `plan.json` dropped the fields that a `Plan` does not hold.

**Fix.** `Verifier` checks each k, the movement (`MovementCheck`) and the rest. `PlanJson.falseStatements` checks what only the document has. What files of drops cannot show, such as the plan's times, is printed as not checked. The size of a random sample must be within eight standard deviations of its mean.

**Cost.** A true partial plan now gives exit code 3, as it does from `depot plan`. A document with several values of k takes a check for each.

**Test.** `EveryFieldForgedTest` forges every value, and fails for a field that has no check. Also `ForgedFiguresTest` and `LibraryChecksTest`.
