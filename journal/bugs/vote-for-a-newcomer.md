# A forgotten vote for a newcomer made two leaders in one term (no id)

> no id

**How it showed.** A test on real Ratis lost an acknowledged entry, with one emptied disk. The leader B added D, and the new list reached only D. D stood for election, and B voted for it.
B was then emptied. It started once A and C had answered, was elected in the same term, and committed the entry with C. Only then did the new list reach A, and after it D's request.
D won with A's vote and the one that B had forgotten. Its first entry had the term and index of B's, so C took the two logs for the same, and A went on without the entry.

**Cause.** A start asks everyone who may count on its vote, but learns who they are from the other logs. None of those named D yet.

**Fix.** A vote now carries the [starts](two-processes-one-name.md) of the voter and its members. A candidate counts no vote of a process that it knows to have been replaced.
D needs the vote of another former member, which the start has asked. If that one voted first, its answer gave the start the term. If it voted afterwards, its vote tells D of the start.

**Cost.** A vote has an optional field, which earlier releases pass over. The window stays open while the candidate or those voters run such a release.
If a voter restarts between its vote and the end of the election, and the majority needed it, the candidate's replica restarts and there is another election.

**Test.** `ForgottenVoteTest.aNewcomerDoesNotLeadOnAVoteThatWasForgotten`.

## A forgotten acknowledgment

**How it showed.** The same reading of the code left this open, and a test on real Ratis then showed it. D was elected by A and B, and B acknowledged its first entry. B was emptied, and A crashed before it had synced the list that names D.
So B started without asking D, and committed an entry with C. A then acknowledged D's first entry, and D counted B's lost copy. No client was told of what D committed, but A and D then differed from B and C.

**Fix.** A reply to an append carries the starts too, until the follower has applied an entry of that term. A leader whose first entry is not committed resigns, and counts nothing more, once it knows that a member which has
acknowledged has started again. It needs another former member for that entry. If that one acknowledged before it answered the start, its answer named D. If afterwards, its reply tells D of the start.
A vote that waits for the list's sync would not do: the most advanced log may be a third one, which omits D.

**Cost.** One more election if a follower restarts between its acknowledgment and the commit of a leader's first entry. The window stays open while the leader or those members run an earlier release.

**Test.** `ForgottenAcknowledgmentTest.aNewcomerThatLeadsCountsNoCopyThatIsGone`.
