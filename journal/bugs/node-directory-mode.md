# A secured cluster's files were readable by all (SE13)

> SE13

**How it showed.** With the usual umask, any user of the machine could read the drops in the logs of `depot up --secure`.

**Cause.** A node created its directory with the default mode.

**Fix.** `NodeDirectory` creates it with mode 700. One that exists keeps its mode, which may be its owner's choice: run `chmod 700` on those of an earlier release.

**Cost.** None.

**Test.** `NodeDirectoryTest.aNewDirectoryIsClosedToOtherUsers`.
