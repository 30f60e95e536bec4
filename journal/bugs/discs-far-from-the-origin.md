# A true disc was rejected far from the origin

> KL10

KL10.

**How it showed.** On the plane, beyond about 3·10⁸ bounds from the origin, a hole with only the required margin was rejected.

**Cause.** The regions of `DiscSolidityCheck` had the drops' own coordinates, so they could not be halved finely enough.

**Fix.** Far discs have a tree of their own, about an origin near them.

**Cost.** Each drop is offered to each such tree.

**Test.** `RandomDiscsTest.aHoleIsJudgedAsFinelyFarFromTheOriginAsNearIt`.
