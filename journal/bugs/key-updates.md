# TLS key updates silenced a node

> KL27

KL27, key updates.

**Seen.** Sixteen connections with no token sent key updates without end, and a probe waited 9 s of the flood's 10. With 3,200 updates in a single record from each of 100 connections, it waited 4.8 s.

**Cause.** An update has five bytes and costs three derivations of keys. No request begins, so nothing made the caller wait. The JDK works through a whole record in one call.

**Fix.** `KeyUpdateLimit` closes a connection that causes over 90 derivations in a minute. It counts them as they happen, in a security provider that offers nothing, and so stops in the middle of a record.
Counting bytes between records would have left a stranger a tenth of a second of a thread for each handshake.

The replication port needs no such limit: its handshake demands a node's certificate.

**Cost.** A client that updates its keys more than a dozen times a minute loses its connection. The limit relies on the JDK asking its providers for each derivation; the test fails on one that does not.

**Tests.** `EndlessInputTest.aStrangerWhoKeepsUpdatingItsKeysIsCutOff`, `aCallerMayUpdateItsKeysAFewTimes`.
