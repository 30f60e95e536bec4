# `up` ran the old release, or none (OP10)

> OP10

**How it showed.** A new release's `up` started the old jar and exited 0. Once that jar or the JDK had moved, the cluster could not be started.

**Cause.** The saved command was run as it stood.

**Fix.** For each node that it starts, `up` makes the words before `node` anew. So old clusters also get new JVM options.

**Cost.** JVM options that were edited into `cluster.json` are replaced. `JDK_JAVA_OPTIONS` still reaches the nodes.

**Test.** `UpAndDownIT.upRunsThisReleaseOnThisJdk`.
