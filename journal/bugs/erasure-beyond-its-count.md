# An erasure that counted 5 drops took 50,005

> RM1, N5

**Found by** an independent tester.

**How it showed.** An erasure of 5 drops with no `expect`, sent within 30 ms of a batch of 5,000 in its area, took 5,005 in about a third of 60 tries. With its node paused after the count, it took 50,005.

**Cause.** The route made a dry run, and then sent an entry with no condition. Expiries did the same, and a given `expect` had the same gap. In a split partition the gap lasted for the whole walk.

**Fix.** [The entry has the most that it may take](../decisions/conditions-in-the-entry.md), and the log refuses more.

**Cost.** A new entry and manifest format, at level 8; until then the gap stays. The shards of a partition take their turns one by one. A raced removal in a split partition can end in part, with a 409.

**Tests.** `ConditionalRemovalsTest`.
