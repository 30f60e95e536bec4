# An HTTP server never stopped

**How it showed.** Once, on a machine at a load of 200, `CallerSharesTest` hung in its tear-down for 13 minutes. Its clients had just closed their sockets on large, unread replies.

**Cause,** from the threads' stacks. To stop, Jetty 12.1.15's selector calls `HttpConnection.close`, which cancels the write in progress and waits for that to be confirmed. Nothing was left to confirm it. We take it
that the write failed at the same moment. A node that is told to stop could hang likewise.

**Fix.** `HttpServer.close` stops accepting, and closes the sockets itself, which goes through `onClose` and waits for nothing. The selector then finds no connection to close.

**Not shown.** The race was never reproduced, so no test fails without this. Jetty may cancel a write in the same way after an idle timeout; that has not been seen.
