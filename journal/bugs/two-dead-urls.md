# The Java client went back and forth between two dead nodes

> TC12

TC12. A tester of the [recheck of the user's URL](leader-of-another-cluster.md#two-gaps-in-the-first-fix) found it by reading, and showed it on real nodes.

**How it showed.** Two of a client's URLs were nodes that had died, and the others were restarted while a request was under way. The cluster was soon healthy, but the request failed at its retry timeout. Nothing was lost.

**Cause.** A node that fails is avoided for 3 s, and the pause between attempts grows to between 2 and 3 s. So each of two dead nodes was usable again by its turn.
A request with no preferred node took the first usable URL, and never reached the third. The recheck then did the same to batches, in place of their live leader.

**Fix.** A request remembers which nodes have failed it. It rechecks none of them. Without a preferred node it takes the first usable one that has not failed it, or else any.

**Cost.** A request that the user's URL has failed may go to a leader without asking that URL again. So it may reach the old cluster, even if the URL has since been pointed at a new one.

**Tests.** In `PartitionClientTest`: `aRequestGetsPastTwoDeadUrlsToTheThird` and `aBatchGetsPastTwoDeadUrlsToTheLeader`.
