# One token could hold all of a node

> SE4, SE9

SE4, SE9.

**Seen.** 489 unread pictures of the density ended a node for lack of heap. 22 unread plans made every other token's read a 429, and twelve unfinished questions filled the disk for bodies.

**Cause.** Only plans and pages of drops were charged until sent, and no budget was divided among callers.

**Fix.** `UnsentReplies` charges every reply of over 16 KiB to its token, which may hold 64 MiB or a sixteenth of the heap. A token gets half of each disk budget for bodies.
A client's socket has a send buffer of 128 KiB, since the kernel otherwise held up to 4 MB for each unread reply, also of the page that needs no token.
A least speed for replies, or less credit for fast uploads, would not have helped: a caller can simply connect again.

**Cost.** Many large reads with one token at once get 429 sooner. A request with an effect, whose token has twice the limit unread, loses its connection, since a refusal would be untrue.
One client connection carries at most about 256 KiB for each round trip. Connections between nodes are not limited.

**Test.** `CallerSharesTest`.
