# An error ended a periodic task for good (suspected beside OP4)

> suspected beside OP4

**How it showed.** By reading, and then in a test: a task such as repair stopped after one `java.lang.Error`, while the node went on.

**Cause.** `PeriodicTask` caught only exceptions.

**Fix.** It logs errors too, and tries again in the next round.

**Cost.** None.

**Test.** `PeriodicTaskTest.aRoundThatEndsInAnErrorIsRepeated`.
