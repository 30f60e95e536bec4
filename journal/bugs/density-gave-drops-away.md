# The density gave drops away, and left partitions out

> KN3, RQ13

KN3, RQ13.

**Seen.** With at most 256 places, `GET /v1/density` gave the read token their exact coordinates. With the partitions away, five readers waited 5 to 25 s, and each got 200 with no drops.

**Causes.** Only boxes had a least side. Readers queued for one lock with no timeout, each then waited 5 s for its own pin, and the reply did not say what it covered.

**Fix.** The whole picture has the same least side: 1/1024 of a degree, or 1/32,768 of the drops' extent where lengths have no unit. A partition gets 1.5 s, and those who waited share the result.
The reply lists `missing`, the map's key shows it, and a picture with no drops but missing partitions is a 503.

**Cost.** A reader gets 429 after 2 s behind another's query. A small area is drawn more coarsely. The map of `depot plan` on files is as fine as before.

**Test.** `DensityRoutesTest`.
