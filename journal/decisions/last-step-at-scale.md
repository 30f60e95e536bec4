# The last step with 1,500 shards

> Every round waits for the slowest of 500 machines, and five seconds must hold them all

**Problem.** On [500 machines](the-full-run.md) a pin took 0.8 to 1.9 s, and any other round 0.2 to 0.7. A cut may be five seconds old when its plan is published, so the rounds that follow a final pin decide whether there is a plan at all.
After a power cut, a final pin was given up after 2 s with 1,484 of 1,514 shards. Each further try then pinned twice.

## The changes

Each gain is counted in rounds, from the code and its tests. None was timed by itself on a fleet.

| Change | Gain by itself |
|---|---|
| A complete plan waits for its final pin until a second of the cut's time is left | Pins of 2 to 3.5 s give a plan, and not another try. No longer wait could: the promise forbids the cut |
| A further try uses the pin that found all partitions there | One pin in place of two |
| Nets are updated, and late drops sought, only in the shards that have changed | At 18 batches a second, under an eighth of the shards for the late drops, which had sent 16 MB. Hulls and the ancestry did so already |
| A window's or an area's drops are counted on the final cut only there, and its undated ones beside them | Two rounds of all shards become one of few; before the search, two become one |
| The early query for the ancestry gets as long as the pin took | It was cancelled at 0.2 s, which closed its connections, and asked again |
| The comparison with the catalog's records asks near replicas | It waits for the machines of one zone, which the audit needs anyway. It already ran beside the audit |
| A first plan begins its final cut as early as its first pin took, up to 1.5 s and not 0.4 | Up to 1.1 s less late |
| A helper that takes over in the last 4.2 s publishes on its first cut, if that took half a second to pin | One pin. On the fleet such a plan came after 11.7 s, of which the second pin took 1.6 |
| Helpers' certificates are due while the final cut is fresh | With a slow last step, the wait for them would have ended before they came |

## The sites' time

The fleet's timelines showed a helper for the sites with 4.5 to 5.1 s. It waited 0.5 to 1.2 s for a net that it did not need, and left a third of the rest for audits of about 0.8 s.
One of its results, about 37.05 km, lost to the planner's own 37.18, since sites with no audit were reckoned 1% longer than their radius over the hulls.

| Change | Gain by itself |
|---|---|
| The first greedy sites use the remembered net as it is | One round, before every search for sites. Not timed |
| Where its audits would take a quarter of its time, the last stage has none. An earlier stage's violators still count | With 4.3 s and queries of 0.8 s, in [the model](fetching-in-order.md#the-model): 36.68, 36.68, 36.71 and 36.82 km became 36.66, 36.71, 36.71 and 36.72 |
| A long search's estimate adds 0.2% | In those runs the audited radius was at most 0.01% above that over the hulls. That plan would have gained 0.003 |
| Sites are due 0.2 s before they are needed, and not 0.4 | They are 32 KB. Not timed |

## Not built

**A shorter last step is worth little to the factor.** The sites level off after about five seconds: a helper reached 36.68 km in 5.5 s, and 36.69 and 36.72 in 7. The bound goes on during the last step.
Only the time before the search counts: a bound of 5 s was 34.70 km, and one of 8 s 34.76, so a second is worth 0.0006.

| Option | Why not |
|---|---|
| Searching during the first pin, on the cut of the remembered summaries | About 0.001. Each helper's summaries are of another cut, which may no longer be readable. That cut also lacks up to twelve minutes of new places, and each is a 2,000th of the bound's weight |
| A first cut with the stragglers at their last known versions | A helper whose summaries are newer in any one shard could use none of them |
| A pin by two replicas, past a slow leader | From five machines on, only a witness can confirm such a reading |
| The final audit beside the query for late drops | A new place moves a site, and the second audit then queues behind the first. To cancel that closes every connection |
| Auditing early, and then only what is new | The same: the sites are seldom those of the early audit |
