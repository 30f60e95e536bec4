# A node that stalled for a second called the whole cluster unreachable

**Found by** the whole check, on a machine whose host took half of its cores' time.

**How it showed.** `ReadinessTest.theStatusHasTheShardsThatItsNodeLearnsOfMeanwhile` got a status in which all three nodes were `unreachable`, the asked one too.

**Cause.** The status waits one second for the first reports, and then asks the slow nodes again, but not those of a zone that is wholly silent. If the asked node itself stalls, no report comes, every zone is silent, and nobody is asked again. That the test's node stalled is inferred from its result and its 2.3 s.

**Fix.** If not even the asked node has answered, all are asked again.

**Cost.** Such a status takes up to 3 s longer.

**Test.** `CopySurveyTest.allAreAskedAgainIfNotEvenTheAskingNodeHasAnswered`.

**That run** (05cdbbee) passed 5,195 tests and failed this one. `FaultsIT` took 1,010 s, against 624 s as recorded. No whole run has passed with this fix.
