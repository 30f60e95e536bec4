# One caller must not stop the rest

> Budgets for parsing, eviction of connections, and slow bodies on disk

A review killed or stalled a cluster with one request in six ways, and found three gaps in its security. Its scripts were run again on three nodes that shared
three cores with the attacker, once each.

| Case | Before | Now |
|---|---|---|
| A 2.3 MB polygon inside 490 nested features | The node died, out of memory | 400 |
| A comb of 100,000 vertices, withdrawn | No plan for three minutes | The next plan is on time: see [sharing the cores](sharing-query-cores.md) |
| Three stars of 100,000 vertices | "No planner answers", for minutes | 400, and the next plan is on time |
| 100,000 coincident depots; a million coincident candidates | No answer in 45 s | Answered in 5.8 s and 1.2 s |
| 4,400 connections to each node, with no token | Every batch and plan timed out | Batches in 0.04 to 0.10 s, and 0.28 to 0.64 s under TLS; the plan comes |
| A 30 MB batch at 1 Mbit/s | 429 for a 25 kB batch throughout | All saved |
| A listener on a stopped node's port | It was sent the secret | A node refuses to start like that beyond loopback, without `--no-tls`. On loopback it is still sent the secret, unless there is TLS |
| A foreign `Origin` and `Host` | Published, read and administered | 403 for all three |
| An export, 200 wrong tokens, an admin call | No line logged | A line for each partition exported, two for the guesses, and two for the admin call |

## Questions

**Memory.** Each element of an array held its whole path, for the sake of error messages. A path is now a link to the parent, and nesting stops at 64.

**Validation.** JTS took 38 s over the star, and cannot be interrupted. A thread that is abandoned would still use its core, and a sweep of our own would be a second,
delicate implementation of the OGC's rules. So `PolygonValidator` first counts the pairs that JTS would compare, and stops at a budget: the star is refused in 0.2 s.
We guessed that many holes in a long shell would be slow too, but 12,000 in 50,000 vertices took about a second. Polygons are validated once, by the node that takes the question.

**Many at once.** That was not enough. Forty clients that repeated such refused questions held a small batch for 9.4 s, since parsing occupied every carrier of the virtual
threads. Large questions are now parsed one at a time, under a budget of their own, and the worst batch took 0.2 to 0.6 s. A refusal also quoted a 19 MB name in full; it is now cut short.

### Coincident points

Removing duplicates would have changed the user's lists, and left points a nanometre apart just as slow. The causes were three:

- The k-d tree pruned by its splitting planes alone, which tell a far query nothing about a tight cluster. Nodes of over 64 points now keep their bounding boxes. An ordinary look-up among 2,000 sites costs the same: 166 ns against 168.
- `NearestNeighbourIndex` measured every target whose chord tied. It now stops at 64, except within a metre; the rounding margins already allow for a choice by chords.
- Farthest-first took the fixed depots one by one, and skipped no box when they lay together. With over 256, each point now looks up its nearest.

## Connections

A limit for each address was the obvious remedy, but a proxy, a NAT or loopback puts the attacker and the customer at one address. Closing after every probe would
turn the same flood into one of TLS handshakes. Neither was built. The fault was that a full port stopped accepting. Now it goes on, and closes connections of the caller that
holds the most: by token, then by address, idle ones first. A connection is anonymous until a token opens a route on it, and another node's is never closed.

## Bodies

Charging bytes as they come only delays the trouble: the 30 MB batch still ends up holding the whole budget, and several slow uploads would refuse each other half way, for ever.
So a body that takes over a second goes to a temporary file, and claims memory only when it is whole.

## Tokens, TLS and browsers

- The plan token still exports drops unless an export token is given, so that existing backups go on working.
- The commands only warn when a token goes beyond loopback in the clear: whoever typed `http://` has chosen, and a node with `--no-tls` must be usable.
- `Host` is always checked on a node without a secret, where DNS rebinding gives a page everything. With a secret it is checked only on request, since a page has no token, and
  a load balancer's name would otherwise break. The `Origin` rule follows Go's `CrossOriginProtection`.

**Not solved.** Nothing limits the rate of TLS handshakes, or the connections to the replication port. People who share a token are not told apart in the log.
