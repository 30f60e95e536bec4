# Other questions that had an answer were refused

> K53, in part

**Found by.** Independent testers of the answers and of roads.

**How it showed.** Under a cover or a capacity, two drops one last bit apart got "no lower bound could be proved" if k was the number of addresses. By road, an overdue question got 422, which says that it has no answer.

**Cause.** The margins with which boxes are checked are wider than a last bit. And a search by road that had been stopped was judged as if it had ended.

**Fix.** Such a bound is the plain one, and the verifier checks boxes that are single places as it does drops, with one more site for each that can be left out. The planner tries up to 16 of those. A stopped search by road gives 503.

**Cost.** The verifier of 0.2.0 rejects such a certificate.

**Tests.** `SearchesUnderARuleTest.dropsOneLastBitApartGetAPlan`, `RoadStrategyTest.aSearchThatIsStoppedDoesNotCallItsQuestionUnanswerable`.

## What is left of K53

A question gets 503 if its time ends while a partition is rewritten after a large retraction, or while its drops are snapped to roads. In both, work that grows with the drops stands between the question and any true answer, and the refusal is due ten seconds after its seconds.

- An earlier version could be read at once, but has drops whose removal was acknowledged. A plan must not cover those.
- Reading past the retracted drops needs them in memory, as up to 16,384 are. A greater limit only moves the case, and views of that size [have already ended data nodes](data-nodes-out-of-heap.md).
- A drop that is not snapped has no distance by road, so a plan that left it out would state a false radius.

So for any limit on time and memory there is such a question, and a refusal is its only true reply. `WaitingForARewriteTest.aVersionCanBeReadJustAfterALargeRetraction` is expected to fail.
