# A first handshake that lacked the processor

> A client gave a cluster that it had never reached five seconds, which a cold TLS handshake can outlast

**Seen.** `depot generate` gave up with "HTTP connect timed out" on one machine of 99, and then on two of 24. Each had one core, shared with three nodes that had just started and were taking their neighbours' batches.

**Cause.** The JDK counts the handshake towards the 3 s for a connection. Two such attempts used up the 5 s after which an address counts as mistyped.

**Fix.** Over `https`, timeouts are tried again for 20 s. A refused connection or an unknown name still fails after 5 s. The AOT cache is now trained with TLS, so that a new node's side of the handshake loads no classes.
