# `down` exited 0 and left nodes running (OP3)

> OP3

**How it showed.** With a command of over 4,096 bytes, `down` said "Stopped 0 nodes". A following `up` rewrote `cluster.json` with other ports.

**Cause.** The JDK reports no arguments for so long a command. With [no locale](no-locale.md), it misread them.

**Fix.** `NodeProcesses` reads the command from `/proc`. Arguments can always name a directory in another way, so both commands also try each node's lock, and fail with the lock's name if it is held.

**Cost.** None.

**Test.** `LocalClusterCommandsTest.aNodeWithALongCommandIsFound`, `UpAndDownIT.aNodeThatCannotBeFoundFailsBothCommands`.
