# Strangers filled the heap with small headers

> KL27

KL27. Found by an attack on the other fixes.

**Seen.** On a cluster with TLS and tokens, 4,000 connections with no token each sent 1,600 headers of five bytes. A data node then had 1,040 MB in use after a full collection, which is 97% of a planner's heap on a machine of 2 GiB.

**Cause.** Jetty limits a request's headers to 8 KiB, but not their number, and each takes 130 bytes of heap. A TLS session also keeps every name that its caller asked for: [the cache of sessions](large-hellos.md) was bounded, but an open connection could still hold 50 KiB of them.

**Fix.** A request may have 100 headers and trailers (`FewFieldsFactory`), and gets a 431 beyond that. A connection whose handshake names several hosts, or one of over 255 bytes, is closed.

**Cost.** Those two limits, which no usual client or proxy reaches.

**Tests.** `HeldByStrangersTest`.

With the fix, 4,050 connections were seen to hold 400 to 570 MB, which is up to 137 KiB each. So their number [follows the heap](connections-and-the-heap.md).
