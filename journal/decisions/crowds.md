# A crowd around the catalog

> Each node keeps to its share of a hub, a hub refuses before TLS, and its leader merges marks

**Problem (SC1, ZR7).** After a power cut, 300 stand-ins for data nodes kept a catalog of small members from starting for over 120 s. On 99 real machines, writes waited 79 s.
A call timed out, which closed its connection; the next needed a handshake, which made the next call time out. The members' own greetings waited in the same queue.
With a zone away, the peak needs about 2,400 marks a second, and a leader of one core committed 670.

The work itself is small. Each of 3,000 nodes needs one handshake with each seed, which is a few seconds of eight cores. So the aim was to waste none, and not to avoid them.

## What we weighed

| Option | Why, or why not |
|---|---|
| Longer timeouts, larger seeds | They move the threshold: about 250 nodes to a core |
| A tree of relays for the catalog's commands | The only design in which no node has thousands of callers. It puts two one-core machines, and their pauses, into every write while a zone is away. Not built |
| Send marks to the nearest member, which merges and forwards them | Spreads the calls over three members, but a paused follower would then delay writes, and it needs a format level. Not built |
| Take pins out of the log | Changes what a pin proves, and leaves the batches' marks |
| **A share for each node, refusal at the hub, merging at the leader** | No new format, and below 50 nodes no pause is added |

## What was built

A *hub* is a seed or a member of the catalog, and a *crowd* is 50 nodes or more (`Crowd`).

| Part | What it removes |
|---|---|
| A node has one handshake under way with a hub, for all methods, and never cancels a short call to it | The loop itself |
| After a refusal, or a round without a leader, it pauses at random for up to nodes/300 seconds | 10,000 calls a second while there is no leader |
| It pings a hub after 400 ms, not 100, and no other member while the leader answers | A ping and a second connection for each mark across zones |
| `HandshakeAdmission` closes a connection as it is accepted, if its turn is over 0.5 s away by the measured time of a step | Handshakes whose callers have left. It counts addresses, so one stranger's flood refuses nobody |
| Until a restarted member has a leader, it admits only 16 further addresses, and then one for each 100 steps (`CatalogStart`) | Half of a cold member's time, spent on callers for whom it could do nothing yet |
| Hubs always pass, and have every other turn | The members' wait behind the crowd |
| A port keeps four connections for each MiB of heap, and closes idle ones of nodes when it is full | 4,096 connections of nodes locked the members out |
| Only planners poll the leader's clock; each node has its own four machines for the calendar; a doubt that the catalog did not settle goes to partners | All the work from every node to one |
| A silent seed's seat goes to a data node only after `--repair-after` | A one-core member in the next power cut. **The price:** until then, losing a zone with two more seeds stops the catalog. A spare node with the role avoids it |
| `FenceMerger` keeps eight entries in flight, and puts all that wait in the next | An entry for each mark. Each caller still waits for its own commit |

The limit of the admission is a time and not a count. When a zone goes, 1,700 leaders connect within 0.1 s; a warm seed serves them in about a second, and a count would have sent most of them into long pauses.

## What reading real logs found

Nine one-core machines under a backfill, with no fault, showed two things that no stand-in had.

- **Each starting replica's node exchanged maps with every other node** (`MapSurvey`), until its witness had answered. That is every start after a power cut, and nine million handshakes at 3,000 nodes. We saw it only because one line of the log listed all the nodes.
  A partition that needs the catalog anyway now waits for that alone. The simulation has no restart gate, and would not have found it.
- **[Busy nodes were replaced](../bugs/busy-node-replaced.md).**

## Measurements

All on one machine with a load average of 80 to 180, once each. We did not time the parts one by one; the simulation's census shows which calls went.

Stand-ins with the product's client and TLS, against five cold JVMs without the AOT cache on two crowded cores, one member staying away:

| Stand-ins | Before, from an independent tester | Now |
|---|---|---|
| 300 | None started in 120 s | All in 61 s; first write at 70 s |
| 3,000 | Not tried | First write at 77 s; 89% at 150 s, and rising. **This misses two minutes.** No member had had over 67 s of a core, and a node outside the catalog took 18 to start in the smaller run |

The tester's own script, with 300, then **failed twice** on a machine with a load average of 240 to 380: none had started after 120 s with 24 s of a core for each member, and 179 of 180 with 32 s.
The members had served the whole crowd before they had a leader. With `CatalogStart` it held: all in 84 s, at 26 s of a core and a load of 195. Once refusals were followed by pauses, it held in 65 s, at a load of 110, with 6,800 connections in place of 19,700.

Marks from 600 stand-ins, to a leader on one core: **2,200 a second at 0.84 of the core,** against 670. The followers shared one core, and the median was 0.2 s. The first ten seconds, with every connection new, had a p99 of 10 s.
An earlier run, beside a build on the same cores, committed almost nothing for a minute, and the old code little more (192 a second at the end): members with a third of a core each cannot carry 600 callers.
The better run still had 1,000 new connections a second. We took those for pings of the starved followers, and removed such pings; that was not measured again. [A refusal that went unnoticed](../bugs/handshakes-on-busy-nodes.md) was a further cause.

`lab/run simulate --crowd N` runs real nodes, where a handshake costs 15 ms at each end and a call 0.5 ms. The seeds are as slow as 3,000 nodes would make eight cores.

| Nodes | Forming, s | Every start answered after a cut, s | The seeds' ms for each node: handshakes in the recovery | At rest, without greetings |
|---|---|---|---|---|
| 150 | 20 | 20 to 30 | about 100 | under 2 |
| 1,000 | 27 | 25 | about 90 | under 1 |
| 150, with the crowd's rules and the refusal taken out | 29 | 60 | | |
| 600, likewise | 43 | 45 | about 300 | 22 |

**Wrong guess:** that the simulation would collapse without the fix. It only takes twice as long, since its Raft groups need no processor, and a handshake that is given up costs nothing. So the trial also limits what each node may cost the seeds.
It has no witness: each start only makes the calls. A run of 1,000 nodes takes six minutes, and we have not run more.

With the crowd's rules forced on, 26 real nodes with TLS wrote to all partitions 3.1 s after a zone froze, and 61 s after a cut, which was 256 s of processor time, mostly the JVMs' starts.

## What is left

- A change of the map costs the catalog's members 2 ms at 3,000 nodes and 4,096 groups. When a zone's thousand nodes are marked away together, marks may wait behind about two seconds of that, once.
- No connection to the leader is kept beyond 210 s, so the first marks after a zone's loss pay for a handshake.
- A withdrawal that a planner misses, and a new road map, are still announced from one node to all.
