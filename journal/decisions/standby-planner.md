# A standby for each planner

> It holds the latest draft in memory, and resumes on the lost planner's cut

**Problem.** A successor started afresh, with the time that was left and 3.5 s more. With a planner frozen 0.3 s before the end of a two-second plan, the plan came 4.6 to 5.0 s late,
with a factor of 1.32 to 1.86 against 1.07 to 1.16. The goals are 1.5 s, and 0.01 of the ten-second factor.

| Option | |
|---|---|
| Return drafts to the node that follows the request | That node may be the planner itself. Not built |
| Save drafts in the archive | Megabytes synced several times a second, for something that may be lost. Not built |
| Two planners search at once, and the chain takes the first plan | It would lose nothing at any moment. But it doubles the audits, which limit dense plans, and halves the search where nodes share a machine. Not built |
| **Send each better draft to one other planner, which only holds it** | Chosen |

A *draft* is the audited sites, the certificate with its discs, and the cut on which both hold. It is sent at most every 50 ms, from a thread of its own, and the certificate only when it has changed.
The standby is the first planner that is not suspected, on another machine and in another zone if there is one. A node that loses a planner tries the others in the same order, and a
standby takes the request even beside other plans, if it has a slot.

**The standby resumes on the lost planner's cut,** which is still pinned. On a new cut, drops in new places would spoil the draft's radius, and any poor solution would then replace it.
On the old one it is exactly where its predecessor was, and the spare sites absorb those drops at the end. With under 1.5 s left it searches no more: a resumed search of one second gained nothing.
It gets 0.75 s more than was left. If the client has lost its node too and asks again, the time left comes from the draft.

**A planner may pause for longer early on.** With a fixed 0.75 s, an 80-second plan on four overloaded cores lost its planner after seven seconds to a pause of under a second, with no fault.
The limit now grows by a fifth of the time that is left beyond 2 s, to at most 2.25 s. It also grows once a plan is half a second late, which suggests starved machines; that rule has not been measured.

**Nothing new is trusted but the certificate's proof,** as in a warm start.

- The final audit alone gives the radius.
- A draft is kept under a hash of the whole question, since two planners' schedules may ask different questions under one id.
- The certificate is kept only on a cut whose digests show that it descends from the draft's. Otherwise its discs are withdrawn and its rows proved again. One for centres at drops is checked again on every new cut.
- An update that omits the certificate names it, so parts from two planners or two cuts are never joined.
- The chain takes [one plan for a request](publication-order.md), so a planner that wakes publishes nothing.

## Measured

`lab/run failover --drops 12500000 --nodes 4 --partitions 12 -k 250 --calm --traffic 58 --faults planner-killed,planner-frozen --trials 4 --before-end 1,0.3,2,5`, on four cores of a busy
machine: an eighth of the main benchmark. One trial each, and every plan verified. With no fault the factors were 1.069, 1.070 and 1.071. The least time for a resumed search was then 1.1 s.

| Seconds before the end | 5 | 2 | 1 | 0.3 |
|---|---|---|---|---|
| Killed: late, s | 0.85 | 0.74 | 0.74 | 0.39 |
| Its factor | 1.069 | 1.096 | 1.084 | 1.087 |
| Frozen: late, s | 0.68 | 0.84 | 0.31 | 1.02 |
| Its factor | 1.070 | 1.084 | 1.086 | 1.068 |

**The goal for the factor is missed near the end,** by the bound. Its search proves a certificate only at the end of a stage, and the last stage takes most of the time. A planner that dies in it leaves the
certificate of the stage before, 1 to 5% lower, and two seconds win back only a part. Three of the killed planners had also just restarted, and ran cold code.
Sending the weights that are not yet proved might close the gap, and so might a standby that searches for the bound alone, which needs no audits.

## After a safeguard's proof

[On 99 machines](one-core-machines.md), kills after five and seven seconds gave 1.093 and 1.109. The successors had 3.1 and 1.6 s, or about 1.8 and 0.9 of the work of a shortest full stage. With under 0.95, none began.
The bound alone, on 150 million courier-dense drops and three threads; single runs:

| Work | Fresh, km | From a proof of 33.72 km |
|---|--:|--:|
| 0.6 | | 33.89 |
| 0.9 | 33.88 | 34.00 |
| 1.8 | 34.25 | 34.27 |
| 4.9, as with no fault | 34.43 | |

A stage now begins with work of 0.4, if the factor is over 1.085. That gains a late takeover 0.5 to 0.8% of its bound, and an earlier one nothing. **It cannot reach 1.065:** a certificate has no balls, so it is hardly a better start than none.
Resuming halfway through generation gave 34.22 and 34.08 km, and no proof at 0.6. On counted work, stages of 1.8 and 3.1 with only the certificate between them gave 34.43 km, against 34.49 for today's.
So a later safeguard might cost every plan 0.002, and would delay its first good bound. We did not take that.

**A planner that has joined a large cluster** answers as if busy until it has rehearsed or planned once, unless it holds the draft. Such a planner had proved 1.146. The gain was not measured on a cluster.

A search for the fewest sites, a score and a first plan have no draft. Nor has a plan whose certificate is over 48 MiB.
