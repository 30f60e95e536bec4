# A backup through a proxy had only each partition's first page

Found in a review. It has no id.

**How it showed.** Through a proxy that passes on only the headers that it knows, `depot backup` exited 0 with 65,536 of 70,000 drops, and no batch ids.

**Cause.** The client took a page with no `Link` for the last, and one with no `Depot-Version` for version 0. The reply's digest covers only its body.

**Fix.** The last page of an export must have `Depot-Version`, which every node sends, and must not be full, since a full one always has a `Link`.

**Cost.** Through such a proxy, a backup or a verification now fails even if each partition has only one page.

**Test.** `BackupThroughProxyIT.aPageWithoutItsHeadersEndsNoBackup`.

**The list of loads** had the same fault. Without `Link` it ended after 500 loads of a partition, so a backup exited 0 without the rest, and `depot loads` left them out. No node ends a page early before it has 500 loads and senders.
After such a page the client now asks for the next, with or without a link, at the cost of at most one more request. The other lists need no header: receipts end with an empty page, and plans have `next` in the body.
Test: `BackupThroughProxyIT.aListOfLoadsIsWholeWithoutItsLinks`; `LoadRoutesTest` holds the nodes to that length.
