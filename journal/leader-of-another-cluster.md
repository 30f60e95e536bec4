# The Java client followed a leader's address into another cluster (TC1)

**How it showed.** A tester of the clients reached a cluster through a forwarded port, from a machine that ran a cluster of its own on the usual ports.
Ten batches were acknowledged, and nine of them were in the wrong cluster. `depot generate` lost half of its drops in the same way, and exited 0.

**Cause.** `Depot-Leader` is an address as the nodes see it. The client sent its next batch there, with its token, and kept the address for every other kind of request.
Nothing named the cluster. Behind a proxy that ends TLS the address begins with `http://`, so the token also went out in the clear.

**Fix.** [A reply names its cluster, and a request may](../docs/api.md#save-drops). The client uses an address that it was told only under the same scheme, and once a probe without the token
has found the same cluster there. The probe is needed because a node of an earlier release would ignore the header, and save the batch. Each request there names the cluster, and each reply must too, since an address can change hands.
The user's own URLs are not tied to a cluster, so a client outlives a restore into a new one at the same addresses.
A node no longer tells the leader to a client that came by another address and does not check, which protects clients of earlier releases from a forwarded port.

No other client uses an address from a node: none follows a redirect, and a `Link` or a `Location` is only ever a path on a node that is known already.

**What remains.** A client of an earlier release is still misled if a proxy rewrites `Host` to the node's address, or if another cluster takes a stopped node's port.
If a cluster of an earlier release takes a confirmed address, it may save the batches then under way; they are also sent again to the right one.
If the user's URL is pointed at a new cluster while the old one still serves, batches go to the old one's leaders until the client next asks that URL: stop the old cluster first.

**Cost.** One header each way, and one probe for each address, or one in 3 s while it fails. Until the probe has been answered, and with nodes of earlier releases,
batches go through the user's URLs and are forwarded, and the client has no other node to turn to.

**Tests.** In `PartitionClientTest`: `neitherABatchNorTheTokenGoesToALeaderThatMayBeOfAnotherCluster`, `anAcknowledgmentFromAClusterThatTookTheLeadersAddressDoesNotCount`,
`aLeaderUnderAnotherSchemeIsNotFollowed` and `aNewClusterAtTheSameAddressesIsUsedLikeTheOld`. In `DoubtfulBatchesIT`: `aBatchThatIsMeantForAnotherClusterSavesNothing` and
`aClientThatCameByAnotherAddressIsToldTheLeadersOnlyIfItChecks`.
