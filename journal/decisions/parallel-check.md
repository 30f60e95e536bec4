# The check runs side by side

> One JVM for each long test class, longest first, each in its own network; the static checks run beside them

## The problem

`./check` took 31 to 41 minutes on 32 cores, and used seven on average. It was one Maven chain: six modules in turn, each compiled under Error Prone on one thread, then unit-tested,
then tested over processes. The proof of the covering lemma, 990 processor seconds, ran before any other module was compiled. No time was kept for any class.

## Options

| Option | Why, or why not |
|---|---|
| Maven's `--threads` | The modules depend on one another in a line. Not built |
| One Maven for each module's tests | They would have to be installed first, into a repository that all checkouts share, and no order could span modules. Not built |
| More forks | Shortens only `service`, and not the chain. Not built |
| **A small scheduler over JUnit's console launcher** | Chosen: `tools/whole-check`. It takes the JVM's options and the class path from Maven, so that both run a test alike |
| Error Prone in shards, outside Maven | Its options would stand in two places. In a copy of the tree it takes 226 s on a crowded machine, which the tests hide. Not built |

- A quick build takes 34 s. A module's unit tests begin as soon as it is packaged, and tests over processes once the AOT cache is trained, which their nodes then use.
- A unit test counts as two cores, and a test over processes as three. A *heavy* class, which runs three clusters at once or a trial of the lab, counts as eight, and only one runs for every ten cores. [Tighter shares](../bugs/starved-commands.md) failed. `tools/test-seconds.txt` gives the order, and groups short classes; `./check --record` rewrites it.
- `FaultsIT` runs alone at the end, as before. It is the largest part that is left, and its planted bug is about half of it.
- Three times as many clusters would take one another's ports while a node is stopped: by a rough count, in one run of three. So each job gets its own network namespace, where the user may make one.

No test, limit or seed changed. The shares, and the time of `FaultsIT` alone, [have changed since](steady-tests.md).

## Runs

| Machine, 32 cores | Until `FaultsIT` | `FaultsIT` | Whole | Result |
|---|--:|--:|--:|---|
| The chain, with nothing beside it | | | 1,894 s | |
| Side by side with no recorded times, beside other builds at a load of 90 to 150 | 622 s | 454 s | 1,076 s | 4,256 passed |
| Longest first, with no limit on heavy classes, beside other work at a load up to 285; twice | 832 s; 700 s | 499 s | | `ProceduresIT` missed its 60 s both times, and [a server never stopped](../bugs/server-that-never-stopped.md) |
| The same with nothing beside it | | | Stopped | The load still reached 226, and a trial's first recovery took 44 s of its 60 |
| Heavy classes count as two, and the trials come late | Over 520 s | | Stopped | A load of 240. A plan of `StoredSamplesIT` was refused for want of time |
| **At most three heavy classes, with nothing beside it** | 795 s | 599 s | **1,397 s** | 4,369 passed. The load still reached 160 |
| With 850 more tests, [and wider shares](../bugs/starved-commands.md); other work beside its first minutes | 1,239 s | 686 s | 1,925 s | 5,214 passed. The processors were 95% busy, at a load of 60 to 110 |

The aim was half of the chain's time, and this was three quarters; the later tests have used that up. The first part is now bound by the processors, much of it in starting JVMs. `FaultsIT`'s planted bug took 337 s here and 213 s in the first run, mostly waiting for
a recovery that cannot come; ending that trial at its first violation, or running it beside the others, is the next gain.

**Wrong guesses.** After the first run we thought that crowding exposed nothing, and blamed the next failures on the other work. But the longest classes are those that run six clusters at once, so "longest first" starts them all together.
We then meant to give the trials priority with `nice`. That does nothing here: `depot up` starts each node in a session of its own, and Linux shares the processor equally among sessions.

## The fast check

`./check --fast PACKAGE` compiles only the edited files, puts those that differ from `main` through the formatter's check and Error Prone, and runs the package's unit tests. A one-line edit in `service` took 12 s,
and a planted null in `core` was refused in 6 s. It misses the callers of a changed signature, which is why the whole check does not work this way. Once NullAway also refused a correct file that was compiled without its neighbours.
