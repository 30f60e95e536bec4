# The calls of a small batch

> One call for each ancestor and one to the leader do not explain the peak; new connections may

**Problem.** At the peak of [the full run](the-full-run.md), 29,000 of 50,000 drops a second were saved, and the data machines were 81% busy. We suspected the look-ups in a leaf's ancestors. Nothing was changed.

**The count, from the code.** The node that takes a batch asks one replica of each sealed ancestor, side by side, unless it has one itself. It then calls the leaf's leader, unless it is that, and the leader appends to two followers. Retries and marks come on top.

**Measured.** Seven nodes with TLS on four cores of a crowded machine, just started. 300 batches of 18 drops in 15 s, to each node in turn, less what the idle cluster used in 15 s. Single runs; the idle bytes drifted by 3 KB a batch.

| For each batch | Calls, without Raft's | Processor time of all nodes, ms | KB on the loopback |
|---|---|---|---|
| No ancestor: the first run; the second | 0.92; 0.87 | 20; 22 | 5.5; 10 |
| Four ancestors | 3.6; 3.3 | 45; 36 | 12; 14 |
| No ancestor, and a new connection from the client each time | 0.83 | 34 | 13 |
| *The fleet at its peak,* from each machine's counters | | *About 200* | *About 50* |

The count predicts 0.86 and 3.1 calls. A look-up costs 6 to 9 ms at its two ends on such cold code, and a handshake about 12 at the server alone.
The fleet saved only about 1,100 batches a second, or two for each machine, and its 1,057 leaves had on average about two ancestors. **So its batches cost about six times what their calls explain.**

**The likeliest cause, not shown.** A sender that has waited 200 ms for a connection to a leader gives the batch to any node with an idle one (`BatchDispatcher`). Among 1,500 nodes, that node has hardly ever called this leader or these ancestors.
So one handshake is saved, and about three are made, each on two small cores, which makes the next connection slower still. That would fit the time, the bytes, and the threads that were busy. Seven nodes cannot show it, since all are connected already.

**What would settle it:** the growth of `depot_http_connections_total` during a peak, against that of the batches. We took no profile of stacks.

**What we would then try:** to wait for a known leader's connection unless that leader has failed, or else to forward only through a few nodes, such as the seeds, whose connections stay warm. Either changes how soon a sender leaves a lost zone, which [has its own race](senders-under-overload.md).
