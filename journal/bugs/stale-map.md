# A node never asked its seeds for a newer map

> RA6

Ids: RA6.

**How it showed.** While a node was off, all the others changed their addresses. It started with the new seeds, reached them, and stayed `away` for good.

**Cause.** A node that had a map gossiped only with the addresses on that map.

**Fix.** The answer to [a greeting](reinstalled-seeds.md) has the seed's epoch, and the node fetches the map if that is newer.

**Cost.** None beyond the greetings.

**Test.** `SeedsTest.aNodeTakesANewerMapFromItsSeed`.
