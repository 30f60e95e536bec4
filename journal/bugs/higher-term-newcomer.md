# A newcomer with a higher term (RA4)

> RA4

**How it showed.** A member was cut off as it stood for election, and was dropped. It could never be added again, and the attempt blocked all other changes of members.

**Cause.** The newcomer refuses a leader of a lower term, and Ratis ignores the term of one that is not yet a member.

**Fix.** `LogSender` makes the leader take that term and step down, whoever reports it. It calls Ratis's private method for that, since a sole member has no other follower
through which the term could be reported.

**Cost.** One election, when such a node is added.

**Test.** `HigherTermNewcomerTest`, with five members and with one.
