# `depot erase` seemed to hang on full disks (OP19)

> OP19

**How it showed.** With every disk too full for an erasure, the command said nothing for two minutes.

**Cause.** A 503 is tried again for that long, which lets a command outlast an election or a repair. The reason was printed only at the end.

**Fix.** After eight failed attempts at one request, any command prints the node's reason once, with how long it will try. It still tries for two minutes, so freeing space meanwhile lets it finish.

**Test.** `SurroundingsIT.aCommandThatKeepsBeingRefusedSaysWhyWhileItRetries`.
