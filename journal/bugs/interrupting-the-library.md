# A call of the library could not be stopped

> KL26

KL26.

**How it showed.** A search with a long time limit ignored the interruption of its thread.

**Cause.** Nothing connected the interruption to the question's deadline.

**Fix.** `LocalPlanner` plans on another thread, and cancels the deadline if the caller is interrupted. The call throws once the search has ended.

**Cost.** One more thread for each call.

**Test.** `LibraryChecksTest.anInterruptionEndsALongSearch`.
