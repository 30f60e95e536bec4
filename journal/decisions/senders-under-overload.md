# A sender that falls behind catches up

> ZR1, ZR2: windows that follow the delay, counted connections, and late replies that still count

**Problem.** Across three zones under TLS, a Java sender saved almost nothing at 10,000 drops a second, with its cores full and 7,000 to 11,000 sockets.
Every batch under way took a connection, a timeout closed it, and the retry needed a handshake, which made the next timeout. The timeout also doubled until it overflowed.

**What we built.** Each part cuts one link of that loop.
- `BatchWindow`: a batch waits in its caller's thread for a place in its shard's window (8 to 192), and then in one for all first attempts (64 to 2,048). Both follow the delay (`DelayLimit`), so under overload replies take 0.6 to 1.25 s, and none reaches its timeout.
- `ConnectionPool` counts what the JDK's client holds: at most 256 connections to a node, 4,096 in all, and 8 to 64 handshakes at once. A node's connections can only double, so a dead one gets one handshake.
- `Exchange`: the timeout starts when the body is asked for, which is after the handshake. A batch that has timed out, or lost to its hedge, keeps its connection for 20 s more, and its late success counts.
- `ShardRoutes` learns each partition's tree and leaders from acknowledgments alone, so nodes needed no new route. A node that is still saving batches is not avoided for one failure: hops would add to the overload.
- A busy sender saves up to 1,024 hedges, where it had 32, and sends each to the node that answered last. A slow request checks for its hedge ever less often; every 25 ms, thousands of them were a load of their own.
- Python's client was bounded by its threads already, and had jitter and fixed timeouts. But it shook hands for every batch, and now keeps those connections. It does not learn leaders.

**The race.** [`lab/peers/sender-race`](../../lab/peers/sender-race/README.md): 1,500 stand-in leaders under TLS that answer in 120 ms, 600 partitions with Zipf 1.1, and 500 batches a second from a cold JVM on two cores.
The machine had a load of 45 to 340 on 32 cores, so the times are rough. The bare senders know every leader from the start, have no limits and check no reply; depot's client must learn the leaders through five seeds.

| Two runs each, in turn | Caught up after, s | Connections | Processor time for a batch in the last 5 s, ms |
|---|---|---|---|
| The bounded pool | 20, 15 | 2,281, 2,140 | 1.06, 0.87 |
| Bare HTTP/2 | 40, 10 | 5,364, 2,139 | 0.53, 0.49 |
| Bare, a leader's batches of 20 ms in one request | not in 50, 15 | 9,343, 3,082 | 0.84, 0.79 |

An earlier round ran beside builds on the same cores. HTTP/2 caught up after 30 s, and gathered requests after 35. The pool had the most competition, and had not caught up after 60 s, but went on saving 460 to 810 a second. Bare HTTP/1.1 saved at most 10.

- *Gathering* saved a tenth of the requests, and added 20 ms. With over a thousand leaders, few have two batches at once. It would also need a route with an answer for each batch.
- *HTTP/2* is cheapest once warm, at about half; how much of that is the missing checks we did not measure. It does not end the loop, since the first handshake with each leader dominates, and the JDK opens several while the first is under way. So it would need the pool's limits as well.
  And the nodes' defences against strangers all assume one request at a time on a connection. It is the next step if a sender's processor is ever the limit.
- We kept *the pool*. Wrong guess: that one connection to a node would make HTTP/2 start much faster.

**With the pool.** We did not measure the parts one by one.

| | Result |
|---|---|
| The old client, 1,000 a second on the stand-ins | 3 requests arrived in 50 s, over 35,034 connections |
| The same with the pool, three runs | Caught up after 35, 20 and 15 s. In the first, the stand-ins were cold too |
| Then a third of the stand-ins fall silent, and have successors after 0.5 s | p99 of the worst 5 s: 0.79 and 0.80 s. The first run was still behind |
| Five times the stand-ins' capacity, for 10 s | 82 to 84% of it saved, and normal 10 s after the end |
| Three real nodes under TLS on two cores, offered five times what 128 callers saved, for 30 s | 84% and 102% of that saved, and no batch failed. The 4,000 waiting batches were gone after about 13 and 10 s. The first run fell to 32% for 5 s while the load of the machine rose from 45 to 159; we did not prove that to be the cause |
| The reproduction, on one core | Holds, with a median of 12 ms |
