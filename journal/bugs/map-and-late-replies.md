# The map showed a late answer, and gave up on a running question

> TL11, TL12

**Found by.** An independent tester of clients.

**How it showed.** A score that was 15 s late replaced a newer plan. While the page's node restarted, it reported a failure, and the plan was then published.

**Cause.** `follow` checked a plan's age before it fetched it, and its order never. It took any status for the request's end.

**Fix.** It checks both once it has the plan. A 429 or 5xx without `state` is only that node's trouble.

**Cost.** None.

**Tests.** `MapRulesIT.anAnswerThatArrivesAfterANewerOneIsNotShown` and `aWhatIfIsFollowedThroughTheTroubleOfOneNode`.
