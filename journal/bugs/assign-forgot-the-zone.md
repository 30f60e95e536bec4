# `assign` and `compare` forgot the plan's time zone

> FI11

**Found by.** An independent tester.

**How it showed.** With `--date-column scanned_at`, a plan for March in Chicago left out the evening of 31 March.

**Cause.** The zone was restored only for a column of the same name.

**Fix.** It is restored for any column of dates, since it belongs to the window.

**Cost.** None.

**Test.** `TimeZonesTest.aPlansZoneAppliesToAColumnOfAnotherName`.
