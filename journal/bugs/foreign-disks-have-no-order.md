# No record on the disks tells which cluster is wanted

> KL7, KL24

Ids: KL7, KL24. Both are open.

Found cluster X on three machines, stop it, and put its disks away. Found Y with the same commands, and stop it. Now start with one disk of X and two of Y.

- If the operator wants Y, one old disk has slipped in. That is within the fault model, and it must be set aside with no operator.
- If the operator has gone back to X, two disks were forgotten. That is KL7, and the disk of X must stay.

Every byte, address and option is the same in both cases, so no rule gets both right. With two disks of X and one of Y, the cases are KL24, and two old disks beside the only true one.

| Could this break the tie? | No, because |
|---|---|
| The identity, or a record of the founding | It is on the disks, and the same in both cases |
| A record in Y that it replaced X | Y was founded on empty disks, and never saw X |
| The seeds | They are the same three addresses |
| When each disk was last used | It needs the time of day, and says Y in both cases |
| A record on the machine, outside the directory | It says Y in both cases, and a new machine or container has none |
| Follow the majority | It mends KL24, but two old disks would then displace the true one, and serve old drops as `healthy` |
| Always wait | It mends KL7, but one old disk would then need an operator, which the fault model rules out |

[The rule](../decisions/cluster-identity.md) prefers the later cluster, since going back is the rarer wish, and deletes nothing. Only the operator can break the tie, and can do so beforehand: a cluster with its own
`--cluster` name refuses every disk of another, untouched.

**Tests,** expected to fail: `IdentityPollTest.twoDisksOfALaterClusterDoNotDisplaceTheThird`, `IdentityPollTest.afterAPowerCutADiskOfALaterClusterIsSetAside`.
