# Founding is an act

> Empty seeds wait for `depot init`, whose order names a number that the first seed drew

**Problem (K6).** Seeds with empty disks founded a cluster by themselves, unless a node of the old one greeted them within 2.5 s. We took that for a race.
An independent tester showed that it needs none: three nodes whose volumes had failed to mount founded a second cluster, which took batches, and gave a `complete` plan with 10 of 110 drops.
No node can tell that case from a first start, so the operator must say.

| Option | |
|---|---|
| A flag such as `--new-cluster` | It stays in the unit file, and the next unmounted start obeys it |
| Formatting each disk first | One command for each node, and a replaced disk needs it too. Emptied nodes now rejoin unattended |
| **One request, to nodes that wait** | Chosen. The start command stays the same for life |

**The order** goes to the seed with the lowest name, which already drew the identity; any node passes it on. Two seeds that each took one could draw two identities.
It uses the [revisions](late-requests.md) of all other changes. Here the revision is a random number in that seed's memory, so a copy that waited in a paused node does nothing after the restart that empties a seed. A refusal draws a new one.

**An identity is no order.** The first design guarded only the drawing of the identity. But an emptied seed writes its cluster's identity before it has fetched a map, and seeds with only that would have founded an empty catalog under the *old* identity.
So the first seed also creates the catalog's replica only if it has the order, or had that replica before. The group elects nobody until all its founders run it, so the other seeds need no order. A crash between the two steps needs `depot init` again.

**What stayed.** We expected to delete `SeedGreeter` and the 2.5 s of listening. But greetings are also how emptied seeds find the rest of their cluster, and how a stranded node gets a map.
And the listening lets `depot init` refuse while any node of the old cluster runs, even when a script sends it at once. It costs a first start what it did before.

**`depot up`** marks a new directory with the file `unfounded` until the order has been carried out, so that an interrupted first `up` can be repeated. Otherwise it gives empty seeds 30 s to be greeted, and then fails with the reason.

**What remains.** `depot init` on seeds whose volumes are all unmounted, while no other node runs, founds a second cluster. That is what it says.
