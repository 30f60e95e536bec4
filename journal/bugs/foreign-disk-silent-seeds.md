# A node with a foreign disk and silent seeds served the other cluster

> KL7

Ids: KL7.

**How it showed.** By reading: a machine is given to another cluster of the same name, keeps its disk, and starts while its new seeds are down. Its old
cluster still lists it, so it served that one to the new cluster's clients.

**Cause.** That start looked exactly like an ordinary one beside dead seeds.

**Fix.** The file `identity` records the seeds of the last start. With other seeds, the node keeps its identity only once one of them holds it too.

**Cost.** The first start after a change of `--seeds` needs one of them. `identity` has a new optional field, which older versions ignore.

**What remains.** A disk that no start of this version has written has no seeds on record, and starts as before. Two disks of three from a cluster that was founded later,
with the same names and addresses, still make the third set itself aside. No fix exists for that: it looks exactly like one old disk beside two true ones.

**Tests.** `SeedsTest.aDiskThatHadOtherSeedsWaitsForTheNewThoughItsClusterAnswers`, `IdentityPollTest.aDiskThatHadOtherSeedsNeedsOneOfTheNewToConfirmIt`,
`NodeDirectoryTest.itRemembersTheSeedsOfItsLastStart`.
