# Nodes that came back with each other's addresses never recovered

> TO7

TO7. A tester of the operator's tools found it.

**How it showed.** Nodes with a fixed `--id` and no `--machine` were restarted with the same addresses, dealt differently. The cluster stayed `unavailable`, with every disk intact.

**Cause.** A machine's label is its address by default. The catalog checks each node's new label against the old labels of its peers, so in a cycle each node waited for the next. None ran a partition meanwhile.

**Fix.** A node whose new label X is refused joins as `moving-to-X`. That frees its old label and records its address. It keeps asking for X, and runs no partition and counts as no copy of a plan while the map's label is not its own. Two nodes that really share a machine are therefore still never both admitted to a group. It is an ordinary `Join`, so it needs no format level.

**Cost.** One more commit for each such node. `depot status` shows the interim label for as long as the true one is refused. A node that takes the label of a dead peer still waits until that peer returns or is replaced.

**Tests.** In `NodeRegistrationTest`: `nodesThatHaveExchangedMachinesAreAllAdmitted`, `twoNodesOnOneMachineAreNeverBothAdmitted` and `aNodeOnItsPeersMachineStaysAwayOnceItIsReported`.
