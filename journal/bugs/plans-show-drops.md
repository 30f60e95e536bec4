# Plans show drops, and other disclosures that stay

> SE7, KL27, KL28

SE7, KL27, KL28.

**Seen.** The plan token and the admin token asked for 100,000 sites at drops, and got all 20,000 drops. The table of tokens said that the admin token cannot read them.

**Why no fix is possible.** With k at least the number of places in scope, the best radius is 0. A plan within any factor of that has radius 0, so its sites are the drops, wherever sites may stand.
Refusing such questions does not help. A certificate is made of drops, and the exact radius of a `score` is the distance to one, so three scores locate it; `within` and `exclude` then choose the next.
Only false or blurred figures would hide them, and exact figures that anyone can check are what depot is for. The table now says what those tokens can learn.

**KL28 is as designed.** A cluster with no secret listens only on loopback, and `depot up` must need no token. Without an export token the plan token exports, which by the above tells it nothing new.
A tile server's key must reach the browser that fetches the tiles; a PMTiles file needs none.

**KL27** has been mended since: see [the secret](secret-to-a-stranger.md) and [handshakes](handshakes-at-the-api.md).

**The read token no longer sees such plans.** It reads only those under the schedule's name, under which only the schedule and an administrator may ask, and under names that an operator lists.
Hiding only plans with a large k would not do, since a score within a small polygon shows a drop as well. Other plans get 403, not 404: our clients take a 404 for "no plan yet".

**Tests.** `TokensIT` for the read token. For the asker, `KnownDisclosuresTest`, which is expected to fail.
