# A slow election beside a member that holds its own removal (no id)

**How it showed.** `ConfigurationChangeTest.threeOfFourElectALeaderThoughOnlyTheLeaverHasItsRemoval` once found no leader in 90 s. At 80a66a99 too, 6 of 20 runs took over 35 s in place of 25.

**Cause.** Such a member cannot stand, so Ratis stops it at each election timeout, and it does not answer while it restarts. The others, which must copy from it, asked once in 10 s, and
in the same round of upkeep in which it stops.

**Fix.** With no leader, `PeerCheck` asks five times, out of step with those rounds. Then 3 of 40 runs took over 35 s, and none over 50 s.

**Cost.** Four more questions in 10 s, in a group that has no leader.

**Test.** That test. It fails only now and then without the fix.
