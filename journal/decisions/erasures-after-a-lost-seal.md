# Below a lost seal, an erasure that may be old takes nothing

> A broken lineage shows the doubt, and the acceptance notes the erasures that the catalog knows

**Problem.** A shard that loses an erasure together with its seal [passes the repeat on](../bugs/erasure-after-a-lost-seal.md) to children that are younger than it. They have no receipt, and neither has a child that the erasure has yet to reach. These were weighed on paper:

| Option | Why not |
|---|---|
| A child inherits its ancestors' erasure ids at the seal | An erasure's receipt is a hash like a batch's, so they cannot be listed. The catalog's list has erasures that have yet to reach this partition, and an exemption from one would keep its drops in silence |
| Refuse ids without the cluster's prefix, as after an abandoned restore | Our first guess. But `depot erase` gives every id that prefix, the lost one too |
| A new prefix after each loss | Every client would have to learn it, for each partition, and callers' own ids would be refused for good |
| Refuse the whole erasure | The drops that the loss has brought back would stay, and a new id would take the later ones with them |
| **A limit of no drops in the shards that are in doubt** | Chosen. It is the entry of [a limited erasure](conditions-in-the-entry.md), so the shard's log decides: a repeat stays a repeat, an empty one passes, and any other uses up its id |

A shard is in doubt while its lineage is broken, which is so exactly if an ancestor was sealed again after another history. The acceptance mends that, so it first notes in the shard each erasure in the catalog's list. Erasures that are made later take its drops as usual.

**What is left.** After the acceptance, an erasure that the catalog does not list still counts as new: one that never went to partition 0, was made while the catalog was down, or is older than the latest 128. Below format level 8 no entry has a limit.
