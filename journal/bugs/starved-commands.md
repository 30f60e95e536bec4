# A test's commands shared one node's part of the processor

> `StoredSamplesIT` failed once in CI. Linux shares the processor among sessions, and every node had one, but all of a test's commands had one together

## What happened

One case of `StoredSamplesIT` failed in CI, on a commit that had passed the same run on our machine. Only the end of CI's output was kept, and the failure had been printed near its beginning.
**So we do not know that case's message.** What follows is the failure that the class gave when we crowded it.

On six cores it failed at the first try, in two cases. Each time `depot plan` said that its plan "came over 10 s after its cut began", which is the documented answer of a client that is too slow.
But the node had published that plan 1.5 and 2.2 s after it was asked. The command then took over 8 s to read a plan of two sites.

## The cause

`depot up` starts each node in a session of its own, and Linux's `autogroup` shares the processor equally among sessions. A test's JVM and all the commands of its six concurrent cases were in one session.
So a `depot plan` shared one node's part with five others, such as `depot verify` with a thread for each core.

A probe shows the size of that. It needs 0.26 s of processor, and ran on six cores beside twelve busy sessions and thirty busy processes in one more. In a session of its own it took 1.0 s. Among the thirty it took 11.9 s, and ended only when they did.

`SecuredClusterIT`'s connection that once timed out, and `PythonPackageIT`'s one failure, were also in commands of a crowded session. That fits, and is not shown.

## The mend

| Change | By itself |
|---|---|
| `TestCluster.depot` and `Shell` start each command in a session of its own | The class passed on the same six cores, with six cases at once, and with a build beside it |
| The whole check runs three cases of a class over processes at once, and not six, and counts eight cores for it, and not six | Not measured alone. Such a class ran up to thirty nodes |
| It counts three cores for any other class over processes, and not two | Not measured alone. At two cores each, `MixedRulesIT` failed: a planner that had just restarted needed over 10 s for a cover under a capacity, and so refused it |
| The whole check prints its failures last | The end of the output now has the message |
| `tools/test-seconds.txt` is renewed | `StoreLimitsTest` was recorded with 11 s, took 210 to 293, and so ran last and alone |

No assertion, limit or seed changed. With the first two changes, 28 classes over processes ran three at a time on six cores, which is tighter than the check. Only `MixedRulesIT` failed, and `AotCacheIT`, since that copy of the tree had no Git.

**The cost:** a command in a session of its own outlives a check that is interrupted, as the nodes always did.

**A wrong guess:** that the rehearsal of the output, which runs only when a plan has two seconds or more, delayed the command. It is not waited for.

**Noticed and left:** `StoreLimitsTest` is slow because the index of ended loads is written anew after every so many, which is quadratic up to the limit of 131,072 loads. Three years of nights are 1,095.
