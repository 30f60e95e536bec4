# One pin under a wrong clock kept all later ones from expiring

> TR6

TR6.

**How it showed.** After a pin under a clock a year ahead, a store kept 57 MB of old versions beside 16 MB of live ones.

**Cause.** Each pin was stamped after the one before, and the stamps were in the checkpoint.

**Fix.** A node gives its stores a clock that cannot jump. When a checkpoint is opened, its stamps are moved so that the latest is now.

**Cost.** After a restart, old versions may stay for 15 minutes more.

**Test.** `StoreLimitsTest.oldVersionsAreGivenUpWhateverTheClockOnceSaid`.
