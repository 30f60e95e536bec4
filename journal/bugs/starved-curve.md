# A starved cluster refused a curve (IC4)

> IC4

**How it showed.** In `independent-check/run removals --seed 401`, a cluster that was 24 s old refused a question for eight values of k and 3 seconds, with no fault.

**Cause.** A lack of processor time, as in KL25. The run's record rules out [IC8](purge-during-a-search.md): the first purge reached a node ten seconds after the refusal.
The reason given means that the first attempt never ended, so no cut was refused either. The same planner refused a question for one k just before, a plan of half a second took 9.9 s, and the median write took 0.35 s, against 0.03 s a minute later.
The machine's load average was about 190.
It happened again with seed 903, to two such questions of 6 seconds, at a load average of up to 340. The first was refused before any purge had reached a node.

A curve meets that limit sooner than a plan. Each value of k has a draft and a final audit of its own, one after another, and the ten seconds of grace are for all of them.

**Not mended.** The interface has such a question refused, and told to allow more seconds. Auditing the values of k side by side would not help where the cores are what is lacking, and no plan may skip its audit.

**Test.** `KnownOverloadsTest.oneThatIsInTimeForOneValueOfKIsForEight` is expected to fail: at 1.5 s a query, one k is answered and eight are not.
