# A move that could not finish kept its group from being repaired

> RA8

Ids: RA8.

**How it showed.** A node was added whose API answered and whose replication port was blocked. The moves to it hung under `healthy`. After another node died,
three partitions of four stayed at two copies, though a sound spare was there.

**Cause.** A newcomer was judged by its API alone, a move had no end, and a group that is moving is not repaired.

**Fix.** The catalog's leader asks each joining node, on its replication port, about a group that it joins (`StuckNewcomers`). If that stays unanswered for
`--repair-after` while the API answers, its moves are called off, it is given no others, and the status names it. It is tried again once its port answers; or after another
`--repair-after` if the port answered all along, as when its disk hangs.

A group's leader asks its own newcomers too, since one may answer only the catalog's leader, or be that leader. The catalog's leader asks for its verdict once a move has
lasted `--repair-after`.

The fault suite's `unreachable-newcomer` then found the verdict slow where the port drops packets: it came up to three timeouts of 10 s late, and a change of the catalog's leader meanwhile doubled that.
It is now given as soon as a second call has failed and `--repair-after` has passed (`StuckNewcomersTest.aVerdictWaitsForNoCallBeyondTheRepairDelay`).

**Cost.** One call a second to each joining node from each of those leaders, and one to each member of a group whose move is that old. `NodeReport` has a new optional field.

**What remains.** A new leader of the catalog finds this out anew. A node that only some leaders cannot reach is tried again after each `--repair-after`.

**Tests.** `StuckNewcomersTest.movesToANodeWhoseReplicasStaySilentAreCalledOffUntilItAnswers`, `StuckNewcomersTest.movesToANodeThatOnlyTheirGroupCannotReachAreCalledOff`.
