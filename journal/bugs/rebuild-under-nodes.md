# A rebuild broke the running nodes (OP4)

> OP4

**How it showed.** After a change of the sources, any `./depot` command rebuilt. Running nodes could then load no more classes, and every replica failed to apply the first erasure.

**Cause.** Maven writes into the jar that exists, which the nodes have open.

**Fix.** Every build, that of `./check` too, first deletes the jars. Running nodes keep the old files.

**Cost.** The jars are always written again, which takes seconds. `./depot` builds once more after `./check`.

**Test.** `LauncherTest.aRebuildLeavesTheJarOfARunningNodeAsItWas`.
