# `depot status` took any JSON for a status (OP21)

> OP21

**How it showed.** Against a proxy that answered `{}`, it printed a `NullPointerException`, and with `--json` it exited with 0.

**Cause.** Unlike the other replies, this one was not checked for its members.

**Fix.** A reply without `partitions` is refused as not a node's.

**Test.** `SurroundingsIT.aStatusThatIsNotANodesIsRefused`.
