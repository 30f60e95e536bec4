# After a power cut, the status said that no load was open

> RE5

**Found by.** An independent tester who checked a record of requests against the promises.

**How it showed.** All nodes were killed with a load half sent, and two of three came back. `openLoads` was empty, and nothing said that it might be incomplete.

**Cause.** A replica knows its loads only from the entries that it has applied, and applies none while it waits for its peers.

**Fix.** When a status finds a partition without a leader, each waiting replica applies its checkpoint and its whole log to a scratch store, once, and the longest log's loads are listed. An acknowledged load is on two disks, so any two replicas show it.
The last entries may be uncommitted, and a lone replica behind, so the status still names such partitions in `openLoadsUnknown`. That field alone was our first fix; it left the promise broken.
A file of open loads on each node would be quicker to read, but costs a sync for each batch, or misses the last ones.

The status also had no deadline: its steps' timeouts added up to more than a client waits. It now ends after 12 s, and lists what it could not count as a problem.

**Cost.** A waiting replica may replay its log twice, one replica of a node at a time. A new call between nodes, from format level 6.

**Tests.** `OpenLoadsIT`, `UnknownOpenLoadsTest` and `ReadinessTest.theStatusComesInTimeThoughTheCountOfPlansHangs`.
