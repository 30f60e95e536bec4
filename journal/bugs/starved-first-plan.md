# On a busy machine, the demo's plan was refused

> SL3, K67

**Found** by CI, where `DemoIT` failed twice, and traced by an independent tester of busy machines. Three nodes that saw 32 cores, and shared two with three busy programs, refused the demo's question four times in a row.

**Cause.** Each node had a third of a core, and the plan's thread shared that with twenty others: it ran for 0.2 s of 11. Half went to up to 15 compiler threads, which the warm-up's searches kept supplied.
The warm-up did not yield to a question on another planner, and part of it yielded to none. The towns and the classes that encode a plan were loaded while its cut aged. And one late probe made a planner "cut off".

**Fix.**

- Every planner makes a tiny plan as it starts, which loads those. A question that comes sooner reads the towns before its first cut.
- It goes on to rehearse searches at once only if that plan had a quarter of a core. Each rehearsal waits for, and stops for, a question on any planner (`IdlePlanners`).
- A planner has three compiler threads.
- A probe that fails is sent once more, if the partition's nodes answer pings or all nodes are slow.
- The demo asks again after a 503, with ten more seconds, and says so. If it fails, it prints the ends of its nodes' logs.

**Measured** with the tester's script, beside a load average of 110 to 175. Each figure is one run.

| | The first of four questions to get a plan |
|---|---|
| Rehearsals that yield, and the towns read early | None; none |
| Also compilers at nice 10 | Third |
| Also three compilers, at nice 19 | Third |
| Also three compilers, at the usual priority | Second |
| All of the fix | Third; fourth |

**Wrong guess.** We expected a lower priority for the compilers to be enough. But the kernel shares the cores among sessions first, so what they use while the plan waits for a reply still counts against its node.

**Cost.** With over four cores, a planner compiles its search later than it did. That did not show on 32 cores: a first plan of 10 s for 2,000 sites, on 30 million drops, had a radius of 34.92 to 35.05 km in four runs, and 34.95 to 34.97 km before. A planner with no drops loads the planning code.

**Left.** A cold cluster with so little processor still refuses its first questions of one second (KL25). A plan that had no time to search could use its first cut, but every short plan would then have to read the catalog's clock first.

**Tests.** `IdlePlannersTest`, `SlowPinsTest.onePinThatIsLateCutsNoPlannerOff`, `DemoCommandTest`, `DemoIT`. None checks the number of compilers or the order of the warm-up.
