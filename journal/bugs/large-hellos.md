# Large TLS hellos stayed in the heap

> KL27

KL27. Found by an attack on the other fixes.

**Seen.** A stranger finished TLS 1.2 handshakes whose first message named 250 servers. After 1,363 of them, the node's live heap had grown by 59 MB.

**Cause.** A session keeps those names, and the JDK keeps 20,480 sessions for a day: 880 MB, of the 1 GiB that a planner has on a machine of 2 GiB.
By the same reasoning, though it was not measured, unfinished handshakes keep what was parsed from up to 32 KiB, in many small objects, on each of 4,096 connections.

**Fix.** A node caches 256 sessions. Each port keeps 128 unfinished handshakes that have brought over 4 KiB, and closes the oldest (`LargeHandshakes`).

**Cost.** A TLS 1.2 client that takes no tickets resumes its session less often.

**Tests.** `EndlessInputTest.unfinishedHandshakesAndCachedSessionsAreBounded`, `HandshakesTest.unfinishedHandshakesAreBounded`.
