# Nothing guarded the hop from a client (KL6)

> KL6

**How it showed.** Without TLS, a bit that changed on the way and passed TCP's checksum was saved and acknowledged.

**Cause.** A batch got its first checksum at the node.

**Fix.** Both clients send the body's SHA-256 as `Content-Digest`, and a copy of the path, which holds the partition and the id. A node checks them
before it parses the body. It answers 408, which clients retry. A caller that sends neither is as exposed as before: there is nothing to compare.
Both clients also ask for the digest of the reply's body, and treat a reply that does not match it as lost.

**Cost.** One more SHA-256 of each body at each end. Three optional headers, which earlier nodes ignore.

**Tests.** `DoubtfulBatchesIT.aRequestThatWasDamagedOnItsWaySavesNothing`, `DoubtfulBatchesIT.aReplyCarriesItsDigestIfThatIsWanted`, `DamagedReplyTest`
and Python's `test_a_reply_must_match_its_digest`.

## The digest is now required

A node that binds beyond loopback without TLS answers 400 to a body under `/v1/partitions/` that has no SHA-256. The rule goes by the address that the node binds, not by the caller's,
since a forwarded port makes a far caller look near. Questions are exempt: a plan repeats its question, and browsers give a page without TLS no hash function, so the map would stop working.
Test: `HttpServerTest.beyondLoopbackAndWithoutTlsDropsNeedADigest`.
