# `up` killed a cluster that was serving (OP7)

> OP7

**How it showed.** On a nearly full disk the cluster saved and planned, but `up` waited five minutes and then killed it. So it could not be kept up for a backup.

**Cause.** `up` accepted only `healthy`, and killed what it had started after any failure.

**Fix.** Once every node has been ready, and every group led, for 30 s, it returns with the status's problem as a warning. It never stops the nodes of an existing cluster.

**Cost.** After a failed `up`, `down` is needed to stop the rest.

**Test.** `UpAndDownIT.upReturnsWithAWarningIfTheClusterServesAndStaysDegraded`, `UpAndDownIT.oneNodeThatCannotStartDoesNotStopTheOthers`.
