# A start passed though no peer had saved it

> KL1e

**Who found it.** A reader of the list of known limits.

**How it showed.** Both peers answered a start that their disks could not save. If both then restarted, they accepted the [process that it had replaced](two-processes-one-name.md) again.

**Cause.** A node with a full or hung disk must still answer, and only a start that missed a member asked whether the answer was saved.

**Fix.** An answer says if the start is unsaved, and a round of two or more such answers, and no other, does not count. One peer is enough, since the other hears of the start at its own gate.
To withhold every unsaved answer, as was suggested, would let one full disk stop each restart in a group with no witness. That is within the fault model.

**Cost.** One optional field in a message. A start waits while all its peers' disks fail, when the group could commit nothing anyway.

**What remains.** A node that is declared lost while it runs, cut off together with the replaced process, still accepts that one. Neither hears from anybody who knows better, and with no witness the two are a majority. No rule on either side can tell that from a plain partition.

**Test.** `TwoProcessesTest.aStartWaitsUntilOneOfItsPeersHasSavedIt`.
