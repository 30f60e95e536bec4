# Reinstalled seeds took over the whole cluster

> RA7

Ids: RA7.

**How it showed.** Three drained seeds were emptied together and started with the same commands. They founded a second cluster. Each other node, at
its next start, set its sound disk aside and joined that: `healthy`, with no drops.

**Cause.** Seeds asked only each other before founding. And a cluster that the seeds held could claim a node that it had never heard of.

**Fix.** A disk is set aside only for a cluster whose map lists its node at this address. And running nodes greet their seeds (`SeedGreeter`): the catalog's
members every second, and about eight others. A starting node's questions count as greetings. An empty seed that is greeted asks that node, and so
rejoins. Seeds neither draw an identity nor found a catalog until they have listened for 2.5 s, nor within that time of a greeting. The second check
is for seeds that have taken the identity and have no map yet.

**Cost.** A cluster's first start takes 2.5 s longer: with 32 nodes on four cores, 90 to 92 s against 85 to 89 s. Each seed gets up to 13 small calls a second. `node.hello` has a new optional field. An old disk in a node
that never joined the new cluster needs an operator. So does a rebuild in which one running node was not emptied.

**What remains.** Seeds that no node of their cluster reaches in that time still found a second one, and so do those of a cluster that runs 80a66a99,
which does not greet. That cannot be told from a first start. The first cluster's nodes then keep their disks and wait when they restart, until the seeds are emptied again.

**Tests.** `IdentityPollTest.aDiskIsNotSetAsideForAClusterThatHasNeverHeardOfItsNode`, `SeedsTest.anEmptiedSeedRejoinsTheClusterThatGreetsIt`.
