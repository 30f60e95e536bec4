# One deadline for a question

> The node that is asked keeps it on its own timer; planners and the catalog derive theirs from it

**Problem.** The API promises an answer or a refusal by `seconds` plus 10, and nothing enforced that. Each step had a timeout of its own, and they added up: a takeover
moved the planner's clock by 3.5 s, a wait for a slot could take 5 s more, a late plan got three attempts, and following a request had no limit at all. With faults of two
planners in a row a refusal came 14.9 s late, and one run of the independent check saw 13 late refusals.

| Option | |
|---|---|
| Pass the time left to every wait | Done for most waits already. One that is forgotten, or a thread that is stuck on a disk, breaks the promise |
| Interrupt the work at the deadline | An interrupt closes any file channel that the thread is reading. Not built |
| **Run the work on a thread of its own, and wait for it with a timeout** | Chosen. It holds whatever the work does |

Three parties act on the one deadline, in this order, so that the client gets the most specific reason:

| After the question's seconds | Who | What |
|---|---|---|
| 9.7 s | The planner | Gives up waiting, and names the missing partitions or whatever else failed |
| 9.7 s | The catalog's leader | Refuses the plan's ticket, whose validity the planner derives from its time left. So a refused question gets no plan later |
| 9.75 s | The planner | Cancels work that is still running |
| 9.92 s | The node that was asked | Refuses by itself, and names the planner that has not answered |

Every poll of a planner carries the request's age, so a successor has the same deadline as the first planner.

**What it costs.** A first plan that needs over ten seconds, as on a starved cluster, was once late and is now refused. The refusal says to allow more seconds.

**Limits.** A plan that was published in the last moments may still be reported as refused; the same key then returns it. An asynchronous request is refused for good only
once the catalog has closed it, so without a catalog its overdue polls get a 503 that has no `state`. A node that is itself frozen answers nothing, and only the client can ask another: ours does after half a second of silence, under the same key.

**Reads** wait 1.85 s for the catalog, a partition or a plan's holders, where they waited up to 8 s. A read changes nothing, and another node may be better placed. A plan's
body that arrives too late is still cached for the next try, and a large certificate gets more time by its size.
