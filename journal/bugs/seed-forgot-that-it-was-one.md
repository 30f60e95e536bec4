# A seed that missed its own greeting stopped polling

> SY1; an attempt at N34

**Found by** an independent tester, who was looking for N34.

**How it showed.** One of three empty seeds was paused for 2 s during a poll. It then did not poll for up to 45 s, and `depot init` took 30 s where it takes 4.

**Cause.** A node learns that it is a seed by greeting itself, and learnt that anew in each poll. After one timeout it polled like any other node: in every tenth round, with pauses of up to 5 s. A founding needs every seed.

**Fix.** A seed stays one. Its list of seeds does not change while it runs.

**Cost.** None.

**Test.** `BootstrapTest.aSeedThatMissesItsOwnGreetingGoesOnPollingEverySeed`.

**N34 is not explained.** Three of 26 new clusters once never came up, and their logs were not kept. It did not repeat in 76 starts of 1 to 9 nodes, beside busy loops, pauses and slow syncs.
This stall could break a script that allows 60 s, but is not shown to be that. A test whose `depot up` takes three minutes, or whose wait for a status ends, now keeps every node's threads beside its logs.
