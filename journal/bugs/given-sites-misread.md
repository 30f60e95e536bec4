# Given sites lost their ids, or were swapped

> TC8

TC8. A tester of the clients found it.

| How it showed | Cause | Fix | Test, in `MisreadInputTest` |
|---|---|---|---|
| A copy of `sites.geojson`, or of the `sites.csv` of one round, was read by the drops' `--columns`. A score gave 5,710 km for 132 | Only an exact plan's CSV was recognised away from its directory | Both are recognised | `aCopyOfTheSitesOfOneRoundIsNotSwappedWithTheDrops` |
| A depot with the id `70.0`, as pandas writes it beside a gap, became site 0 | An id had to be digits alone | A fraction of zero is allowed | `anIdWithAFractionOfZeroIsThatId` |
| `columns.fixed` discarded the ids and names of depots that were objects, or a data frame in Python | One source of columns replaced the other | They are merged by name, and `columns` wins | `aColumnBesideDepotsThatAreObjectsIsAddedToTheirMembers`, and the Python tests |

In a plane, the header of one round's sites is `x,y,id`, as a user's table may be. So `--columns` still applies to such a copy; give the plan's directory.
