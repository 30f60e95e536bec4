# A dead newcomer that blocked a busy group (RA2)

> RA2

**How it showed.** A newcomer died while it was being added. Every later change of members was refused for as long as batches kept coming.

**Cause.** Ratis looks at a newcomer's progress only when that has answered, or when the leader has been idle for over a second.

**Fix.** After each failed append to a newcomer, `LogSender.run` makes Ratis look. It then gives the change up after its own timeout.

**Cost.** None.

**Test.** `NewcomerDiesTest`.
