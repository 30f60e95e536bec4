# Sharing a planner

> Slots with a fixed share of the heap

**Problem.** A planner admitted plans on a guess of 512 MB each, yet one reached 3.8 GB in four dimensions. A node exits when its heap is full, and
the plan that killed it then goes to the next planner.

**Options.**
1. Estimate each plan's memory, and make it wait for that much. The estimate would have to follow every change in both searches, and a plan that needs more than the heap could never run.
2. Give each slot a fixed share, and have the plan keep within it. The searches' memory follows the cells of the nets that they are given, and any net will do, since audits find what it lacks.

**Choice: 2.** Long plans share half of the heap, in slots of 4 GiB if it has that much; short ones share a quarter; a sixteenth is spare for partial plans. A slot allows one
cell for each 256 bytes an axis, which is that 3.8 GB over 4 million cells. So a small planner gives a worse factor rather than dying.

| 25 s, 16 threads, k = 2,000; the slot is the whole heap, which also holds the drops | Heap | Most in use after a collection |
|---|---|---|
| courier, 10 million | 600 MiB | 371 MiB |
| uniform-3d, 5 million | 900 MiB | 443 MiB |
| uniform-4d, 5 million | 1,200 MiB | 389 MiB |

These are single runs on overloaded cores, where the searches got less far than they would on free ones. The limit is on cells and nothing enforces bytes: a very large k and a million
candidates have not been measured. The net of `oneRound` was [capped later](../bugs/nets-beyond-a-slot.md).

**A wrong guess: that turns could not stay serial.** We expected to need shared cuts. But `lab/run crowd` on 30 million drops and a quiet 32-core machine showed no queue worth removing: fifteen what-ifs took
0.99 s at the median and 1.29 s at worst, and the nightly factor worsened by 0.008. On 16 cores overloaded fivefold it worsened by 0.13, and a what-if waited 1.1 s while the nightly plan
was repaired during its turn. Planners on one machine do not know of each other, so each takes all its cores.

**In an outage** an independent check got no partial plan in 15 s. Each waited 5 s for the missing partition and 2 s more at its final cut, while complete plans, waiting too, held every slot.
Now a planner remembers how long a partition has missed its pins, and gives one that has been away for five seconds only 0.3 s; and partial plans have a spare slot.
