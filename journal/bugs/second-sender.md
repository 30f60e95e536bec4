# A member that was added again too soon stalled every change

> no id

**Who found it.** `ConfigurationChangeTest.aMemberWhoseRemovalWasCutShortMayJoinAgain`, which failed now and then.

**How it showed.** The change of members never ended.

**Cause.** A leader that is elected during a removal keeps the leaver's sender for a moment. If that node was added again just then, Ratis failed half way, and took no more changes in that term.

**Fix.** `ConfigurationChange` waits for that sender to end.

**Cost.** One more attempt, 0.1 s later.

**Test.** That one. It shows the stall only by chance: on an earlier build, its steps stalled in 3 of 120 runs without the wait, and in none of 300 with it.
