# The fault suite waited for nodes that its own trap had frozen

> K65

**Found by.** `FaultsIT`, on eight cores that two builds and several tests shared.

**How it showed.** It ended with "no reply" to a drain, after three minutes in which three nodes logged nothing.

**Cause.** The schedule arms a trap on every node, sends the drain, and releases the nodes that were caught. On starved cores the members changed before the drain's reply was sent, so the suite went on asking frozen nodes.

**Fix.** Once a trap has sprung, a drain that gets no reply is not sent again, and the round goes on with its fault. The limits, the workload and the random draws are unchanged, and a drain that is unanswered without a trap still fails the run.

**Cost.** None.

**Tests.** `FaultsIT`.
