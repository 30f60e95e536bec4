# A count of calls depended on the clock

> `StatusCollectorTest` failed once it came first in a cold JVM: every helper seemed slow, so three were asked in each place

**How it showed.** A whole run failed in one test. The root of the status's tree had made 64 calls, where fewer than 50 are allowed. The run before it, of the same shipped code, had passed.

**Cause.** The collector asks a further helper when one is silent for half a second. 64 is sixteen places, each with three helpers asked and one call to collect. So all the first calls had taken over a second.
The tests' recorded times had just been renewed, which made this class the first of its group. Its calls then waited for classes to load, on a busy machine. The collector did what it should.

**Fix.** The collector is given that patience by its owner. Nodes give the same half second. The test gives a minute, since its dead nodes refuse at once, and none is slow. Its limits and assertions are unchanged, which a second reader confirmed.
That reader also saw that each call still has its real timeout of 2 s. So the test now loads the classes beforehand too.

**Shown.** With forty copies started at once on 32 cores, the old test failed forty times, each with 64 calls, and the new one passed forty times. On one starved core the old one had passed eight times of eight.

**Rejected.** Putting the old times back would only have hidden it.

**Left.** No test has a slow helper, and none had.
