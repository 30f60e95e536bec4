# A fenced member's reply was counted after the fence (no id)

> no id

**How it showed.** In a test on real Ratis, with one emptied disk. C was fenced, but running. The leader sent it an entry that the other holder lacked, and the sending thread stalled with C's acknowledgment in hand.
C restarted on an empty disk and heard only from the other holder, as a fenced member may. The fence was lifted, the thread woke, and the leader acknowledged an entry that was on its own disk alone. The other two went on without it.
A vote could be counted in the same way.

**Cause.** A reply was dropped only if its sender was ignored at the moment of counting. The lab's model counts a reply in the step that makes it, so it could not see this.

**Fix.** A reply is also dropped if the peer was ignored when the request was complete. A request that was complete before the promise is older than the entry that both holders then commit, so its reply does no harm.
The same holds for a node that is ignored because it was declared lost.

**Cost.** At most one more append or round of votes when a fence is lifted.

**Tests.** `LateReplyTest`.
