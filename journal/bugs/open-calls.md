# A stranger filled the heap through the replication port

> KL27

KL27, open calls.

**Seen.** Without TLS, a stranger set its HTTP/2 window to zero and opened calls. Each was refused with a text that could never be sent. With 400 connections, a node of 2 GiB held over a million calls after 20 s, and another ran out of heap.

**Cause.** HTTP/2 keeps state at the caller's word, and nothing bounded it before the secret was shown: calls that are refused but never ended, replies that are never read, and a table of headers whose size the caller sets.

**Fix.** `UnprovenReads` gives HTTP/2 one kibibyte of an unproven connection at a time. Afterwards it resets every call that is still open, all of which were refused, and reads on only when the replies have left. A connection that enlarges the table is closed.
Sixteen such pieces are parsed between two passes over the peers' connections; before, it was up to 512.

A shared budget of calls was not used. A peer's first calls are all refused with the challenge, however many they are, and it would have been cut off like a stranger.

**Cost.** None for a connection that has shown the secret. During a flood, a peer's new connection waits its turn among the strangers for each kibibyte until then. A refused call may now be followed by a reset, which earlier versions ignore.

**Tests.** `CallProofsTest.aStrangerCannotKeepAnyNumberOfCallsOpen`, `aStrangerCannotEnlargeTheTableOfHeaders` and `aPeersFirstCallsAreAllAnsweredHoweverMany`; `UnprovenConnectionsTest`.

**A race in the fix.** A connection was listed as unproven only after it had been handed to its thread. If that thread was quicker, a peer's first proof found no entry, and its calls were reset like a stranger's. It is now listed first: `UnprovenConnectionsTest.aProofCountsAsSoonAsTheConnectionIsHandedOn`.
