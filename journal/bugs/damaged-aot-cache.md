# A damaged AOT cache ran unchecked (OP8)

> OP8

**How it showed.** One zeroed block crashed the node at every start. One chosen bit made it score 74,593 m for 111,195 m.

**Cause.** The JVM checks the cache's checksums only on request. The file was also renamed before it was synced.

**Fix.** Nodes run with `-XX:+VerifySharedSpaces`, and do without a cache that fails. `AotCache` syncs the file first.

**Cost.** Each start reads the whole cache once, about 100 MB. The check is made only at the start.

**Test.** `AotCacheIT.nodesUseItOnlyWithTheBuildThatItWasTrainedOn`.
