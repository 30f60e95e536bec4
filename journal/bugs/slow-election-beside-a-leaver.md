# A slow election beside a member that holds its own removal (no id)

> no id

**How it showed.** `ConfigurationChangeTest.threeOfFourElectALeaderThoughOnlyTheLeaverHasItsRemoval` once found no leader in 90 s. At 80a66a99 too, 6 of 20 runs took over 35 s in place of 25.

**Cause.** Such a member cannot stand, so Ratis stops it at each election timeout, and it does not answer while it restarts. The others, which must copy from it, asked once in 10 s, and
in the same round of upkeep in which it stops.

**Fix.** With no leader, `PeerCheck` asks five times, out of step with those rounds. Then 3 of 40 runs took over 35 s, and none over 50 s.

Three more causes remained. The others restart in order to copy, and if the member missed that one round of questions, they ran on without its entry for another 10 s: they now ask up to five times.
The member noticed only in its next round of upkeep that Ratis had stopped it: it is now woken. And `enableVoting` left it taking itself for the leader, so that it refused
pre-votes for most of each run: it now forgets that.

**Cost.** Four more questions in 10 s, in a group that has no leader. There, a restart takes a second longer if the peer that is ahead has really gone.

**Test.** That test, which fails only now and then without the fix. `SilentSourceTest` and `AppendEntriesHandlerTest.aReplicaThatHasJustBeenEnabledToVoteDoesSo` fail without theirs.
