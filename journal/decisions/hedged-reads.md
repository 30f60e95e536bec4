# Hedged reads against plain ones

> Ping a slow node before hedging

**Problem.** A paused node returns no error; it just does not answer. A plain read waits for it, in each of a plan's dozens of round
trips. But a timeout cannot tell it from a node that is busy: the largest region holds 21 times the mean.

**Options.**
1. Plain: wait.
2. Hedge after a delay. Whatever the delay, some query on some data takes longer on every node, and is then done twice.
3. Ask the node. A call that has been open for 0.1 s is followed by a ping; a ping that goes unanswered for 0.5 s marks the node as
   suspected until it answers again. A live node is hedged only when it lags far behind the others.

`lab/run tree courier`, as in [the tree's entry](tree-against-flat-merge.md): three counting audits in a row over 600 nodes, with one
node paused for 5 s as the first begins. Single runs.

| | An inner node paused | A leaf paused |
|---|---|---|
| Plain | 5,023, 39, 41 ms (it had woken) | 5,002, 39, 37 ms |
| Ping and hedge | 631, 42, 38 ms (it had not) | 530, 41, 42 ms |

**Choice: 3.** Every level of the tree runs the same loop, so a paused leaf is hedged by its parent and its subtree is not redone.
Queries run on platform threads, or on one core they would delay the answer to the ping.

**Counting once.** A merged result cannot be taken apart, so a response counts whole or not at all. Merging each hedge as it
arrives would be a mistake: a node with one large partition and five small ones lags, the five are quickly redone elsewhere, and its own
response then overlaps them and must be thrown away. So a response stays unmerged while another call for the same partitions is under way.

**What failed.** At first any call was also hedged after 5 s, in case it had been lost, and abandoned when the planner's timeout
ran out. With k = 100,000 in four dimensions, on cores that were overloaded eightfold, every node took longer than that. Each query was
doubled, abandoned, and started again behind the abandoned work, and after 41 s the plan was refused for 23 "unavailable"
partitions, all of them healthy. Now no call counts as lagging until another has ended, and the timeout limits only how long the root looks for
a replica: one that is alive and at work gets two minutes more. That run has not been repeated; a test checks both rules.

**Slow or hung.** Those two minutes also went to a read that hung on every replica, against a promise to refuse after `seconds` plus 10.
A ping cannot see that, since the node answers. A counter in the index walks could, but every walk would have to keep it, and the
geometric code would depend on the cluster. The thread's processor time needs neither: a read that is heavy, starved of cores or waiting on a
slow disk still uses some, and one that is deadlocked or waiting on a dead disk uses none. A node gives up on its own read after 3 s without any
(`QueryExecutor`), and a queued read counts the progress of those ahead. No message changes, since the leaf just responds without that
partition. The planner asks twice, and each time may try three replicas, so such a refusal can still come up to about 10 s late; that is
arithmetic, and only the tree's part has a test. A read that spins for ever still gets its two minutes.

**Later** the two minutes were removed: a query now ends at its question's deadline. See [typed calls](typed-calls.md).

**On real processes.** A five-second plan of 2,000 sites over 5 million courier drops, on six nodes; single runs, on 16 cores
overloaded fivefold, so the factors say little.

| Fault | Wait | Factor |
|---|---|---|
| None | 5.2 s | 1.136 |
| A data node paused at 1 s | 5.2 s | 1.101 |
| A data node paused at 4.5 s, so that the final pin waits for an election | 6.7 s | 1.140 |
| The catalog's leader paused at 4.5 s | 7.5 s | 1.123 |
| The planner paused at 1 s | 8.5 s | 1.146 |
| The planner killed at 4.5 s | 8.5 s | 1.177 |

**A planner that takes over needs time.** It first got what was left, and at least 1.5 s. The dead planner had also led partitions, the election
took all of that, and the plan came on time with a factor of 1.996. It now gets back up to 3.5 s. It still starts afresh: handing it
the dead planner's draft would be better, and is not built.
