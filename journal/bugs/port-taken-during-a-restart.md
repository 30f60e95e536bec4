# `depot up` failed if a port was taken while a stopped cluster started

> WP1

**Found by.** A run of all checks, in `PlansIT`.

**How it showed.** After every node was killed, `depot up` found their ports free. Two seconds later one node could not bind its port for replication, and the command failed. Another test had just begun a cluster, which most likely chose that port while it was free; its logs were gone.

**Cause.** A new cluster tried again when it lost a port between the search and the start. One that was resumed did not.

**Fix.** If no node was running, `up` ends the ones that it started, checks the ports again, and moves the cluster if it must. It tries three times.

**Cost.** None.

**Tests.** `UpAndDownIT.aStoppedClusterStartsThoughAPortIsTakenAfterItWasChecked`.
