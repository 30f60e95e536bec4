# Another user's cluster.json was believed

> Suspected in the review of security

Suspected in the review of security.

**Seen,** by reading: `depot up --dir` ran the commands in any `cluster.json` that it found, though in a shared directory another user could have put it there.

**Fix.** `ClusterFile.read` refuses a file that belongs to another user. So root, too, must become a cluster's user to start or stop it.

**Test.** `ForeignClusterFileTest`, which runs only as root.

**A bug of that fix.** The check made a temporary file, so `down` failed when the temporary directory was full or read-only. It now compares names first, and
makes the file only if they differ: `SurroundingsIT.downNeedsNoTemporaryDirectory`.
