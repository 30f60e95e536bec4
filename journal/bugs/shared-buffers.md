# A stranger's bytes began another caller's request

> no id

No id. It broke the rule that a token opens only its own routes.

**Seen.** While malformed requests were sent to a cluster with TLS, one call between nodes got a 400 for an illegal character, and another a 401. That happened in one of four such runs.
With pauses of up to 3 ms put into the server's threads, a stranger's request to delete ran under another connection's secret 11 times in 5,500 tries, with TLS and without.

**Cause.** Jetty 12.1 answers a malformed request on a second thread, which then goes on reading the connection. The first may not yet have released the connection's buffer. If it does so during that read, the stranger's next bytes land in a buffer that is back in the pool.
The next connection that takes it finds them ahead of its own. Bytes that end in the middle of a header turn that request's first line into the header's value, and keep its token.

**Fix.** The API's port pools no buffers. Whatever else goes wrong with a connection's buffers then stays within that connection. With the same pauses, none of 4,900 tries had any effect.

**Cost.** Each request allocates its buffers in the heap. With TLS, a small one allocated 104 KiB instead of 11, and took 286 µs of processor time instead of 220, its client included. One of 2 MB took a tenth more. That was one run, on a busy machine.

**Test.** `SharedBuffersTest`, which plays the late reader itself.
