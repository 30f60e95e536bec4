# Several values of k were late or refused after a removal

> RQ11, PC3, DI1

RQ11, PC3, DI1.

**How it showed.** One removal during the search, or a trickle of new places, got a question with eight values of k refused on a healthy cluster.

**Cause.** On the final cut each k took its own two seconds for a new certificate, and its own second for repairs. The cut may be only 4.5 s old.

**Fix.** The values of k share both.

**Cost.** After a removal, each k has less time for its bound.

**Test.** `CurveAfterRemovalTest`.
