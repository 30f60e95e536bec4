# Two builds, or two calls of `up`, failed each other (OP6)

> OP6

**How it showed.** Two `./depot` commands that both needed a build ended in compiler errors. By reading, the loser of two calls of `up` on a new directory could delete the winner's data.

**Cause.** Neither had a lock.

**Fix.** Builds take turns by `flock` on the checkout, and look again once they hold it. Calls of `up` take turns by `DIR/up.lock`.

**Cost.** `./depot` waits for a `./check` in the same checkout. A system with no `flock` command, such as macOS, builds without the lock.

**Test.** `LauncherTest.aSecondCommandWaitsForTheBuildOfTheFirst`, `UpAndDownIT.twoCallsAtOnceFoundOneCluster`.

**With `--secure`,** the credentials were made before the call had its turn, so one of two calls failed on the other's key. They are now made under the
same lock: `UpAndDownIT.twoCallsAtOnceMakeOneSetOfCredentials`.
