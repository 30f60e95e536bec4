# A node that booted too early stayed down

> RW1, RW5, RW6

**Found by** a reviewer. A node whose own name did not resolve yet, or whose clock was before its certificate, exited with 2. The unit of systemd never restarts that code.

**Fix.** Both now exit with 1, as does an expired certificate, whose renewal may come after the node's start. The unit waits for names, the clock and its mounts.
We weighed restarting on 2 as well, with a new code for a displaced process. But one that is refused since its namesake runs must stay down too, and units that are installed already would have restarted it.

**Beside it.** The image never used its AOT cache: `jlink` changes the modules, and drops the version by which the launcher names the file. It is now trained with the image's runtime, and 4,642 of depot's classes load from it under `-XX:AOTMode=on`.
The unit makes a directory `--backup-store` read-only; it now has the line to change.

**Tests.** `NodeTlsTest.aNodeWhoseClockMayNotBeSetYetStopsSoThatItIsStartedAgain` and `HttpServerTest.aNameThatDoesNotResolveYetIsNoBadSetting` failed without the fixes. The reviewer's script holds for both. We have not run systemd itself.
