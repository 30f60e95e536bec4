# The fault suite's two clocks (KN10)

> KN10

**How it showed.** On a host that stalled, seeds 4100 and 9306 reported 1,064 and 2,258 false `INCLUDED` violations. The host's time of day had moved against its monotonic clock, by 0.74 s and by 56 s.

**Cause.** The clients time their exchanges by the monotonic clock, and a plan's `issuedAt` is a time of day. `History` related the two once, at the start. Drift the other way would have hidden true violations.

**Fix.** On real clocks, `RecordingClient` reads both every 10 ms, and the history keeps the readings on either side of each change. `ClockDrift` gives the first moment at which the time of day may have reached `issuedAt`.
Without drift that is the moment that was used before. The allowance is still 0.1 s, and no span of time is excused. Between two readings that differ, the plan gets the benefit of the doubt.
A reading that itself took over 0.5 ms is left out, since its stall would pass for drift.

**Cost.** One thread. The simulation has none, so its seeds do what they did. A history that was saved earlier is read as one without drift.

**Test.** `HistoryCheckerTest.aPlansTimeOfIssueIsReadByTheClockOfThatMoment` has the clock jump forwards and backwards, before and after the plan. A plan 10 ms on the right side of the limit passes, and one 10 ms on the wrong side fails.
