# Lists and answers were built without limit

> SE4, SE9

SE4, SE9.

**Seen.** With 1,500 connections of the read token asking one node for `/v1/loads`, other tokens' batches and plans got 503 after 10 s. With 2,000 asking for the latest plan, an administrator's plan did.

**Cause.** A reply was charged only once it had been built. A list is gathered from other nodes first, and any number of them could be under way. And each client that waited for a plan, or asked again
under its key, fetched a copy of its own; those that did not fit the token's unread replies then lost their connections.

**Fix.** `ListingLimit` gives each token a few turns for each kind of list, and for the reads that pass through the catalog's log. An answer takes memory before it is built, apart from readers' and apart for administrators, and waits for it until the question's deadline.

**Cost.** A list that waits 2 s for its turn gets 429. An answer that finds no memory in time is a 503 that names the published plan.

**Tests.** `CallerSharesTest.oneTokenHasOnlyAFewListsBuiltAtOnce`, `PlanRoutesTest.thoseWhoWaitForALargePlanGetItInTurn`.
