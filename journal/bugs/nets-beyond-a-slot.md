# One-round plans ended their planners

> KN4

KN4.

**Seen.** On nodes of 2 GiB with 8 million drops in four dimensions, six one-round questions for 100,000 sites ended the planners for lack of heap.

**Cause.** `OneRoundStrategy` fetched up to four million cells, whatever its slot's share of the heap. By reading, `NetCache` could also keep 256 MB outside all the shares.

**Fix.** One round may have a cell for each 96 bytes an axis of its share, and is refused with 422 if that cannot keep ε. The cache keeps at most a sixteenth of the heap.

**Cost.** A small planner refuses some one-round questions that it could answer when it had no other. More than five `seconds` give a question a larger share.

**Tests.** `OneRoundMemoryTest`, `NetCacheSizeTest`.
