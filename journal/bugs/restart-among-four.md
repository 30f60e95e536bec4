# A restart beside a dead member stops a group of four

> KL20, fixed on five machines or more

Ids: KL20. [Three disks](../decisions/three-disks.md) mend it. An earlier fix lost data, and was undone before it was released.

**How it shows.** A group has four members in the middle of a repair, and a catalog has four after two deaths. With one of them dead, a restart of another stops the group until an operator comes.

**Cause.** A start waits for every voter, and a list of four has no fence.

**What was tried.** Any two majorities of four share two members, so it seemed enough to hear two of the other three, on a list that a command has followed. The model broke that twice, and the rule was tightened:
both had to be running, in the term of their last entry, with the other two a minority of every list in their last change; and the restarted member skipped a million terms.
That held in 400,000 random schedules. But the search had also missed two of six rules that were weakened on purpose.

**How it lost data,** with one old disk. The argument counts majorities of four, but a forgotten reply is still counted after the list has changed.

1. The leader C begins to remove D. Only A receives that entry, and a command after it.
2. A restarts on an old disk. C is silent. B and D have seen no change, so A runs.
3. D receives the change, but not the command. C, D and A's forgotten reply commit it, and the list is now A, B and C.
4. Of those, C and the forgotten reply are a majority. C acknowledges the command, which only it holds.
5. C falls silent, and the other three elect a leader without the command.

**Why it was not mended.** It would help to refuse when the silent member is the leader, or to send no entries beyond an uncommitted change. By reading, a second schedule then remains. A member that restarts twice skips to the same
term twice, so it can forget a vote in a later term. That vote can elect the silent member over a leader that was elected during a change, and has committed on a list of three.

A sound rule would probably make the two witnesses take the high term first, and read their logs afterwards. That needs a new message and a proof, since the model's search is too weak for these cases.

**Tests.** `FourMembersTest` runs the schedule above on Ratis. `GroupModelTest` has it as `TWO_OF_FOUR_VOUCH`. `StalledGroupsTest.aLeaderRestartsInTheMiddleOfARepair` shows the restart with a witness.
