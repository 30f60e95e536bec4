# The Java client followed a leader's address into another cluster (TC1)

> TC1

**How it showed.** A tester of the clients reached a cluster through a forwarded port, from a machine that ran a cluster of its own on the usual ports.
Ten batches were acknowledged, and nine of them were in the wrong cluster. `depot generate` lost half of its drops in the same way, and exited 0.

**Cause.** `Depot-Leader` is an address as the nodes see it. The client sent its next batch there, with its token, and kept the address for every other kind of request.
Nothing named the cluster. Behind a proxy that ends TLS the address begins with `http://`, so the token also went out in the clear.

**Fix.** [A reply names its cluster, and a request may](../../docs/reference/api.md#save-drops). The client uses an address that it was told only under the same scheme, and once a probe without the token
has found the same cluster there. The probe is needed because a node of an earlier release would ignore the header, and save the batch. Each request there names the cluster, and each reply must too, since an address can change hands.
The user's own URLs are not tied to a cluster, so a client outlives a restore into a new one at the same addresses.
A node no longer tells the leader to a client that does not check, which protects clients of earlier releases.

No other client uses an address from a node: none follows a redirect, and a `Link` or a `Location` is only ever a path on a node that is known already.

**Cost.** One header each way, and one probe for each address, or one in 3 s while it fails. Until the probe has been answered, and with nodes of earlier releases,
batches go through the user's URLs and are forwarded, and the client has no other node to turn to.

**Tests.** In `PartitionClientTest`: `neitherABatchNorTheTokenGoesToALeaderThatMayBeOfAnotherCluster`, `anAcknowledgmentFromAClusterThatTookTheLeadersAddressDoesNotCount`,
`aLeaderUnderAnotherSchemeIsNotFollowed` and `aNewClusterAtTheSameAddressesIsUsedLikeTheOld`. In `DoubtfulBatchesIT`: `aBatchThatIsMeantForAnotherClusterSavesNothing` and
`aClientIsToldTheLeadersOnlyIfItChecks`.

## Two gaps in the first fix

Its author named both, and a tester of that fix showed them on real nodes.

**A URL that is pointed at a new cluster while the old one serves.** A client that only saves never asked its URL again, so all its later batches were acknowledged by the old cluster.
Now, once the URL has not answered for a second, one request goes there. After two seconds all do, until it answers or fails; that covers a client that has been idle.
The reply brings the new identity, which the old leaders refuse. It costs one forwarded batch a second. If the URL is dead or frozen, one batch in four seconds waits for a retry or a hedge.
Tests: `batchesFollowTheUsersUrlToAnotherClusterThoughTheOldOneStillServes` and `oneRequestAsksASilentUrlAndThenAllDoUnlessItFails`, in `PartitionClientTest`.

**A proxy that rewrites `Host`.** The first fix still told the leader to any request whose `Host` was a node's own address, and many proxies make it so. That exception is gone.
It costs Java clients of earlier releases their direct way to the leaders: their batches are forwarded, and they turn only to the URLs that they were given.

## What replaced the second fix

Following the URL left two gaps: the old cluster took batches for up to 2 s, and for as long as the URL failed. A client now [keeps to one cluster for life](one-cluster-identity.md),
and the recheck and its tests are gone.

The identity guards against accidents, and is no secret: the probe shows it, so a program at a leader's address that echoes it is believed. Only TLS keeps the token from such a program.
