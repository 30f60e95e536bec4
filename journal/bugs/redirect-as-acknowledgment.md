# A redirect passed for an acknowledgment (IN2)

> IN2

**How it showed.** Behind a proxy that answered 3xx, `depot ingest` exited 0 with no row saved.

**Cause.** Both clients took any status below 400 for success, and read absent fields as 0.

**Fix.** Only 2xx is a success, and the 303 from a request to its plan. An acknowledgment must name the partition, a version, and as many drops as were sent. Replies about loads, receipts
and removals must have their members too.

**Cost.** None.

**Tests.** `RedirectTest.onlyANodesReplyIsAnAcknowledgment`, and `python/tests/test_replies.py`.
