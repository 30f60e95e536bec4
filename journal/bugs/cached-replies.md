# Behind a cache, a backup lacked batches

> CL6

**Found by** an independent tester of the clients.

**How it showed.** Through a caching proxy, a second backup restored 100 of 150 drops, and an erasure missed an added partition. Both exited with 0.

**Cause.** Each route set `Cache-Control` for itself, and most did not.

**Fix.** `Dispatcher` marks every reply under `/v1` as `no-store`. Both clients send `no-cache`, for replies that a cache has from an earlier release.

**Cost.** A browser fetches the basemap's tiles again on each visit.

**Test.** `LateRequestsIT`.
