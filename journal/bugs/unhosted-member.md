# One lost disk stopped a partition after a move was called off

> RA3

Ids: RA3.

**How it showed.** A move had added a node to a group. That node died, another member restarted, and the map called the move off. The node
came back with an empty disk and was `ready`, while the partition waited for it for good.

**Cause.** A node hosted only the groups that the map or its disk named. It was still a voter, and never answered the restart gate.

**Fix.** A node also hosts a founded group that a peer asks it about, if one of the group's replicas is waiting. It copies the log if it is a voter,
and deletes the replica, as any other, once a leader and the catalog confirm that it is no member.

**Cost.** While a replica waits, a former member that it asks may host an empty replica for a few seconds.

**What that fix broke.** A node that had left a group was hosted again by it too. Beside one old disk and one member that had long been off, whose logs both still listed
it, it copied the old log while the true members were silent. The three then ran as the group, without the batches since. A move back to such a node could always do the same.
So a replica that still has its tombstone, and finds itself a voter, now copies nothing until all the members on its map have answered or are declared lost.

**Tests.** `ReplicaReconcilerTest.aNodeHostsAGroupThatWaitsForItThoughTheMapDoesNotListIt`, `UnhostedGroupTest.aNodeLearnsWhichGroupsItIsAskedAbout`,
`UnhostedGroupTest.aFormerMemberThatIsHostedAgainDoesNotReviveAnOldListOfMembers`.
