# A dated backfill on one-core machines

> Two batches in flight, one merge where there were three, and a scrub that rests: from 33,000 drops a second for each machine to 62,000

## The problem

The target is 56 billion dated, weighted drops in 20 minutes, which is 47,000 a second for each of 989 machines. Each has one core for three nodes, a sender and TLS.
Nobody had tried dates and weights there. Nine such machines in three zones, with 24 partitions and three batches in flight from each sender, saved about **35,000 a second each** in their first 330 s, and 33,000 in the next 80.
That sender began before the cluster had formed, by our mistake. Every core was full, and with no fault there were 23 takeovers and 11 moves of replicas.

| Of 80 s on a machine, once warm | Seconds |
|---|---|
| Virtual threads: HTTP, forwarding, retries | 11 to 17 |
| Merges | 5 to 15 |
| The optimising compiler, in its seventh minute | 4 to 11 |
| Applying batches; Raft's transport; collecting garbage | 3 to 9; 3 to 7; 3 to 5 |
| Scrubbing, which also read 24 MiB a second from the disk | 1.5 |
| The sender, the network's tunnel, and time that the host took | about 20 |

A full collection stopped a node for up to 3.8 s, since it shared the core with twenty runnable threads. Calls then timed out, and sent their megabyte again.

**The roofline.** Alone and warm on a fast core, sorting and writing a batch costs 287 ns a drop, and a merge 298. With three merges on the way and one when idle, that is 4.5 µs over three replicas; these cores take about twice as long. They spent 30.

## Options

| Option | Result |
|---|---|
| Tune the writer's loops | Not built. Its profile is flat: the largest method has 9%. Gathering the rows in order first would save about a quarter of a first write, or 2% of the whole |
| No tree of all time in a run of few months | Not built. One late drop in a hundred gives every batch four months, and so two trees; but every query would change |
| **A merge ratio of 28 in place of 7, while batches fill the memtable twice** | A shard of 540 batches is merged once on the way, and not three times. It then has up to 47 runs until it is idle |
| **A scrub rests thirty times as long as it read, beyond 64 MiB** | A gigabyte is read every hour, and not every two minutes. Small nodes are as before |
| **Two batches in flight** | The sender's choice, and the rig's default |
| A young generation of 128 MiB | In one zone. Its collector took 19 to 22 s in 480, against 25 to 28, but those machines were also faster. Not taken: it costs 240 MiB of page cache |
| Higher thresholds for the optimising compiler, less inlining, no replay of the cache's profiles | In one zone. The compiler fell from 86 s to 62, and the virtual threads rose from 77 to 93. Not taken |

With the three in bold, nine other machines saved 224 million drops in 400 s from a cold start: **62,000 a second each**, with cores no longer full. Merges took 17 to 41 s in all, or about 0.5 µs for each drop and replica, against 1.3.
It is one run of each, on machines that differ by up to a factor of two. We did not time the three changes apart; by the threads' times, the ratio gave about 2.4 µs of the 14 that were gained, and the scrub 0.4. Most came from less queueing, and from a start that was not disturbed.

## Wrong guesses

- That TLS was the cost. Encrypting was under 2% of the samples; handshakes, after timeouts, were 7%.
- That the store was. It was a third of the machine.
