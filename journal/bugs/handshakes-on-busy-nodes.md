# Busy data nodes kept one another busy with handshakes

> ZR7, SC1

**How it showed.** Thirty one-core machines with three nodes each, TLS and 667 million drops. After the backfill, seven plans of eight were refused, and the cores stayed 80 to 95% busy with no client. Handshakes were 45% of one node's samples.
A power cut there had not ended after six minutes: 528 requests to replace a node, 122 rebuilds around live peers, and 2,441 epochs. With 95 nodes, [the crowd's rules](../decisions/crowds.md) were off, and they only guarded the hubs anyway.

| Cause | Now |
|---|---|
| A cancelled call, such as a hedge's loser, closed its connection | It is left to end, and a further call cancels it (`RunningCalls`). Release 0.3.0 knows no such call, so there the connection is closed as before |
| A connection that took over 3 s to open was closed | It is left for 10 s more |
| Idle connections ended after 20 s, before most recurring work | After 210 s |
| Each method opened connections by itself, and one more after each pause | Under TLS a peer has two handshakes under way at most |
| Each handshake made two key pairs: 10% of the samples | One (`OneKeyShare`) |
| **Our own refusal of handshakes made a live node look silent,** and was repeated at once | It counts as overload, suspects nobody, and is followed by a random pause of up to 4 s |
| The catalog's members gave a starved peer one second to answer | For a starved asker, a process that holds its port counts as alive, for up to three times `--repair-after` |

**Wrong guesses.**

- That the HTTP client takes its groups from `SSLParameters`. It drops them, as the handshakes' log showed, so the engine is wrapped.
- That a refused handshake ends before the client asks for the body's length. After a clean close the client goes on, and fails as it writes. **So no pause had followed such a refusal, in crowds either,** and the figures of stand-ins in that entry were taken so. The simulation's client had our belief built in; a test with a real socket found it.
- That a held port always proves life. A frozen process holds one, and so does the fault suite's relay, whose rebuilds are due in 20 s.

**Not built.** One bound on all of a node's handshakes: connections to a lost zone would use it up, and delay those to live nodes.

**Not known.** None of this had run on real machines when it was written, and the parts were not timed one by one.

**Tests.** `BusyPeerTest`, `HttpRpcTransportTest.aCancelledCallStopsItsHandlerAndKeepsItsConnection`, `CallLimitTest` and `PartitionFencesTest`.
