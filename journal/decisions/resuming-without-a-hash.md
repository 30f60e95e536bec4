# A load without a hash resumes by itself only if it has no rows

> Otherwise its sender must vouch for the file, since any check would also confirm a purged address

**Problem.** A [purge forgets](what-a-purge-forgets.md) the hash of a finished load of small batches. Such a load may still lack rows, and [could not be finished](../bugs/forgotten-load-that-lacks-rows.md). No row may count twice, no other file may be mixed in under its id, and no guess of a purged drop may be confirmed. These were weighed on paper:

| Option | Why not |
|---|---|
| Any such load takes its opener's hash | Clients trust a load's hash for the batches whose own are forgotten. A corrected file of 1,000 rows would have its first 400 passed over and its other 600 mixed in, with exit 0 |
| A closed load keeps its hash, as an open one does | Closing is the only way to have an abandoned load's hash forgotten. It also leaves the loads that lose rows later |
| The same, if over 100 rows are unsaved | Our first choice. But 600 rows may be at one address, and the partition has never seen them |
| Compare the file's batches with the drops that are present | An erased drop is absent, and a token that may not export could probe for drops |
| **No saved row: take the opener's hash. Some: refuse, unless the opening has no hash either** | Chosen |

A load with no rows has nothing to be mixed with, and its new hash is only of rows that are being sent now. Shard 0 decides that in its log, after a count of the shares.
A load that resumes on its sender's word never gets a hash, so the next opening is refused in the same way. That needed no new entry: an opening without a hash always matched such a load, but no client sent one.
