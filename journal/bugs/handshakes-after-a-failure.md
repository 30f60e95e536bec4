# Handshakes after a failure

> Short calls that timed out closed their half-made connections, so a partition stayed out of reach for seconds after its election

**Seen** twice, on one-core machines in three zones with TLS. The planner's machine was killed in a ten-second plan, which then took 13.8 and 14.1 s. The partition that it had led had a new leader within a second.
But its pins kept failing for five to seven seconds, both of its other machines were busy, and once the new planner was taken for cut off.

**The cause,** inferred from the planners' logs and the code: the profiles were lost. Two followers have no connection between their API ports until their leader goes. A first call takes three round trips of 60 ms, and a handshake on cold code.
A question about the leader has 300 ms, and was then cancelled, which closed the connection. The next began another. A pin that had lost a hedge closed its connection too.

**Fix.** A call that times out leaves its exchange running until 3 s after it began, so its connection joins the pool. The caller learns of the timeout as before, and such a call could always arrive late. A pin is no longer cancelled.
The first planner of every zone now keeps its tree's connections open.

**Gain.** In one more run on 24 machines, the first pin took 0.75 s, none failed, and the plan took 10.8 s.

**After a power cut** every replica waits for the catalog, and each pin that reached one asked all three again and again. A replica that is not running now leaves that to the others. That was not measured by itself.
