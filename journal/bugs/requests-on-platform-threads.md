# Twenty connections silenced a node

> SE1

SE1.

**Seen.** Twenty unfinished uploads with no token, or 250 HTTPS clients that waited for one plan, left every new TLS handshake unanswered.

**Cause.** When a request's bytes are already buffered, Jetty runs it on its pool of 16 platform threads and not on the virtual executor. `Dispatcher` then blocked that thread, and handshakes need the same pool.

**Fix.** `Dispatcher.handle` moves such a request to a virtual thread. That costs one change of threads.

**Test.** `PlatformThreadsTest`.
