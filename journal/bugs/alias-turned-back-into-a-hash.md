# The ingest token turned an alias back into a load's hash

> RM4

**Found by** an independent tester.

**How it showed.** A 409 had an alias of a load's SHA-256. As a cursor, the node decrypted it and compared it with ids that the caller had opened: 32 listings gave 32 bits, which picked the load's one drop from a million addresses. And opening a load under an alias, in another partition, answered with the true id.

**Cause.** Any text could get an alias, and any alias was resolved wherever an id may stand. Pages also ended by the true order of ids, which tells a caller with many loads of its own where a hidden one sorts.

**Fix.** A refusal leaves the SHA-256 out, and no load is opened under an alias. A partition's hidden ids come after its others, in the order of their aliases, so a cursor is never decrypted.

**Cost.** For a token that sees aliases, the last page of a partition's loads reads all of them again, as does each further page of 500 hidden ones.

**Tests.** `LoadPrivacyTest`, `DisclosuresIT.noReplyHasTheHashOfASmallLoad`.
