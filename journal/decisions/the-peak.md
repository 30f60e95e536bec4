# Small batches at the peak

> Detours through a few nodes, hedges kept for a zone's loss, and fewer heartbeats; the p99 of 1 s is not shown

**Problem.** On [500 machines](the-full-run.md), 29,000 of 50,000 drops a second were saved, at [six times the processor time that their calls explain](calls-of-a-small-batch.md).
On 30, [a zone's loss](rehearsing-the-full-run.md) gave a p99 of 24 s (N44). The target is a p99 under 1 s, at 100,000 drops a second on 1,000 machines.

Everything here ran on four cores of a machine with a load average of 100 to 370, whose host took up to half of their time. So the counts hold, and the times are rough.

## The least that is needed

| | Limit | How it is counted |
|---|---|---|
| Calls for a batch | About 7 | One to the leader, two look-ups, two appends and two that carry the commit |
| Handshakes for a batch | None | A sender's connection to each leader, and a leader's to its ancestors, are made once |
| A batch with a zone away | 0.25 s | To the leader and back, an append, and the catalog's commit of its mark |
| A batch whose leader has just gone | About 1.1 s | 0.43 to miss the leader; a poll and a vote, 0.15; the witness's vote, the new leader's first entry and its mark, 0.25; and the row above |

So the batches of a cut's first moment cannot meet 1 s. The target allows that, if they are under 1%.

## What was wrong

Three zones of real nodes with TLS, 50 ms apart, showed a p99 of 33 and 55 s on 18 nodes, and 4 to 5 s on nine, with the cores full or nearly. We logged each attempt of the client, and each slow call, vote and mark.

| Cause | Now |
|---|---|
| **A detour went through any node.** That is a hedge, a retry, or a batch with no known leader. Such a node needs a handshake with the leader, another to ping it, one with each ancestor, and after 0.3 s one with each follower | It goes through one of the given URLs that has just answered (`Gateways`). Those soon know every leader. A probe first shows that its zone is still there |
| **Slow batches used up the hedges.** The budget is 5%, and more than that of the batches take 0.3 s across zones. When the zone went, batches had no hedge, and waited 2.5 or 3 s | Once half of the budget is lost, a hedge needs a longer wait |
| A leader that answered after its timeout was avoided for 10 s | Its acknowledgment ends that |
| **A slow forward waited for the lost replica.** It asks the other replicas who leads, and did so in the thread that waits for the reply: 0.57 s each time, in the log | It asks in the background. A successor ends all the shard's slow forwards, and gets their commands next |
| **Heartbeats outnumber the batches' calls.** By count, the 1,514 groups of the full run sent up to 38,000 a second, against 14,000 calls for 2,000 batches. Netty's thread was a third of a quiet node's samples | 7.5 a second for a busy follower, in place of 12.5. A takeover is up to 33 ms later |
| At 3,000 nodes, a node greeted its seeds every 375 s on average, and a connection lasts 210. So most leaders would need a handshake with the catalog as the zone goes | It greets them at least every 180 s. This is from reading; no run was large enough to show it |

## What each gained

One sender, at 300 batches a second over 600 stand-in leaders and five given URLs. A batch takes 150 ms at the median, and an eighth take over 0.3 s. After 22 s a third of the nodes fall silent, and have successors 0.7 s later.
This is a model: a node that is not a given one takes 0.3 s more for its first forward to a leader, and nothing needs a processor. Three runs each, in turn:

| | Pairs of another node and a leader: before the cut | After it | Of the next 1,800 batches, over 2 s | Their p99, s |
|---|---|---|---|---|
| Before | 472, 573, 654 | 357, 357, 369 | 151, 148, 194 | 3.1, 3.1, 3.2 |
| Gateways alone | 20, 11, 13 | 0 | 44, 40, 47 | 2.7, 2.5, 2.6 |
| The reserve of hedges alone | 419, 281, 421 | 297, 320, 294 | 2, 0, 0 | 1.2 each |
| **Both** | 0, 15, 10 | 0 | 0 | 0.88, 0.89, 0.92 |

The last three rows also have the late acknowledgment. Each pair stands for at least one handshake between two small machines, and probably four to six.

**The nine real nodes showed no gain.** They are all connected already, and their cores were full. After a cut the longest write took 4.8 to 5.3 s with the client's changes alone, and 5.0 and 6.4 s with the forwarder's too.
A starved node omits the faster heartbeats anyway, so their change saved no packet there; its gain is by count, and the gaps that we logged were 133 ms. The fleet must show what these changes are worth.

Offered 700 batches a second, about five times what they can save, those nodes did not collapse. Two runs of each client in turn, on the new nodes:

| Saved a second | Old client | New client |
|---|---|---|
| The last 5 s with 96 callers, on a client that was still warming up | 65, 94 | 74, 63 |
| The 15 s of overload that followed | 125, 118 | 116, 121 |

No run reached a steady capacity, so the 80% is not measured well. One earlier pair, with old and new nodes, saved 91 and 40 a second from 96 callers, at load averages of 150 and 340; we did not repeat it.

## What stands in the way

| | Measured | |
|---|---|---|
| Starved nodes wait longer for a takeover | It began 0.5 to 2.1 s after the last heartbeat | `AdaptiveTimeout` stretches the wait up to eightfold for a minute after stalls. [Without that they collapse](idle-and-starved.md) |
| A new leader's first batch needs three commits of the catalog in turn | In one trace: the takeover at 1.1 s, the votes by 2.2, the first marks by 3.0, and the batches by 4.9. A mark took 0.1 s at first, and up to 1.3 s | No timeout was left in that chain. Every step waited for a core |
| The second compiler | 44 to 65% of the cores, on 18 idle nodes in their first three minutes; 11 s for each | [It is the same after a restart](../bugs/recovery-on-few-cores.md) |
| Every batch of a partition asks its root | By count, 250 look-ups a second on each replica of the busiest, and 380 with a zone away | Not measured. A leaf could keep a filter of its ancestors' ids, which touches what decides that a batch counts once |

## What failed

- **Thirty-three nodes on the four cores.** The compilers alone took 1.1 to 1.6 of them, and under 10 batches a second were saved.
- **Looking for a costly step in a batch.** The profile is flat: Netty 26%, Jetty with the handlers 13%, handshakes 3%, applying 1.5%. The largest piece of our own is `GroupMembers.of`, at 4.5%; we left it.
- **Wrong guess: that the wait of 200 ms for a connection was the fault.** It stays. The harm was in where the batch went next.
