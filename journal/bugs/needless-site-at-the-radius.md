# Depots that reached exactly the radius got a further site

> FL6

**Found by.** An independent tester.

**How it showed.** With a fixed depot exactly 500 from the farthest drop, `--radius 500` added a site, beside a lower bound of 0. So did a plan that was given back as `--fixed` with its own radius.

**Cause.** The greedy cover aims a millionth inside the radius, and judged the fixed depots by that too. Under a capacity, the flow stopped splitting cells at a four-thousandth of the radius, and then opened a site.

**Fix.** The greedy cover first sets aside the drops that the fixed depots reach. An audit of those depots alone was the other way, but it costs a query, and leaves the needless site whenever any other drop needs one.
Until it has opened a site, the flow splits as far as it must. Covers and roads measure exactly, and were right.

**Tests.** `RadiusAlreadyReachedTest`. Its given-back plans, and that of `RoadStrategyTest`, passed before the fix too: the net must hold the farthest drop for it to show.
