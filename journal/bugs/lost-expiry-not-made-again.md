# Retention did not make a lost expiry again

> WO3

**Found by.** An independent tester of the operator's tools.

**How it showed.** After a loss had undone an expiry, and was accepted, the old drops stayed in plans until the next month or a restart.

**Cause.** A planner remembered the month that had expired, and looked no more.

**Fix.** It remembers nothing, and keeps looking, as it does while nothing is due.

**Cost.** A count of the months at least every six hours, on each planner.

**Tests.** `RetentionOnAPartTest.anExpiryThatALossHasUndoneIsMadeAgain`.
