# A drain that was called off hid a catalog of one copy

> TO8

TO8. A tester of the operator's tools found it.

**How it showed.** On a `--single-copy` cluster, a drain was called off just as the catalog's move ended, and both nodes were restarted. From then on: "the catalog has no leader: n0 is outside (the members are [n1])".

**Cause.** The map cancelled the move while Raft completed it. With one copy, the map's list and Raft's then share no node. After a restart `CatalogClient` asked only those on the map, so even n1 could not find itself, and could not commit the confirmation that it needs to move a group back.

**Fix.** `CatalogClient` also asks its own node if that leads the catalog. The leader then moves the catalog back to where the map has it, and the partitions follow in the same way.

**Cost.** None. Other nodes find the catalog only once it has moved back, so they wait for the node that the map lists.

**Test.** `CatalogClientTest.aLeaderThatTheMapDoesNotListFindsItself`.
