# Clients checked a plan's age and order too early

> CL10, CL11

**Found** by an independent tester of the clients. With its node paused, `depot plan` handed over a plan whose cut was 17 s old, for a limit of 10, and Python one of 10.8 s. And while one thread's reply to `latest` was late, another got plan 2, and the first then got plan 1.

**Cause.** The age was checked when word of the plan came, before the plan, its files and the map's density were fetched. The order was checked only by the node, against what the client had seen when it asked.

**Fix.** The Java and Python clients check both as they return. The age includes the time since the word came. `latest` asks again if the client has seen a newer plan meanwhile, and gives 409 after 20 such replies.
The command stops waiting for the density when the cut is 5 s old, and then writes its map without drops. We first chose 8 s, but an overloaded machine took 3 s more to write the files.

**Cost.** A plan that takes too long to fetch is now a 503 that names it, where it used to be returned.

**Tests.** `LateRepliesTest`, and Python's `test_stale_plans.py`.
