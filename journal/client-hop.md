# Nothing guarded the hop from a client (KL6)

**How it showed.** Without TLS, a bit that changed on the way and passed TCP's checksum was saved and acknowledged.

**Cause.** A batch got its first checksum at the node.

**Fix.** Both clients send the body's SHA-256 as `Content-Digest`, and a copy of the path, which holds the partition and the id. A node checks them
before it parses the body. It answers 408, which clients retry. A caller that sends neither is as exposed as before: there is nothing to compare.

**Cost.** One more SHA-256 of each body at each end. Two optional headers, which earlier nodes ignore.

**Tests.** `DoubtfulBatchesIT.aRequestThatWasDamagedOnItsWaySavesNothing`.
