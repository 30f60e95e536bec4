# A leader that counted a copy behind a truncation (RB3)

> RB3

**How it showed.** A follower won an election while its truncation waited for the disk. It acknowledged entries that only its follower had written.

**Cause.** Ratis lowers its synced index only when a truncation ends, and a leader counts that index as its own copy.

**Fix.** A replica that is [truncating](failed-truncation.md) asks for no vote. A sole member needs none, so it is also refused its first command. The scrub, which trusted
the same index, leaves the log alone meanwhile.

**Cost.** Such a follower cannot take over until its disk has caught up.

**Test.** `SlowTruncationTest.aLeaderDoesNotCountACopyThatWaitsBehindATruncation`.
