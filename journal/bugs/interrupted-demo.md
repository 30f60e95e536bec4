# An interrupted demo left its nodes running (OP12)

> OP12

**How it showed.** Ctrl-C at "5. Stopping the cluster" left three nodes and their data.

**Cause.** `DemoCommand` removed its shutdown hook before it stopped them.

**Fix.** It stops them within the hook's scope.

**Cost.** None.

**Test.** `DemoIT.aSignalWhileTheClusterStopsLeavesNothingBehind`.
