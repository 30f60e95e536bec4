# A starting node froze for good

Id: IC9.

**How it showed.** Once, a node with no AOT cache [stopped answering](independent-check.md#on-the-fixes-that-followed) five seconds after its start, and never said that it serves. So its main thread and its virtual threads stopped together.
There is no thread dump, so **the cause below is inferred**: it is a real deadlock with those symptoms, and the only one that we could force.

**Cause.** In JDK 25 a virtual thread keeps its carrier while it waits for a class that another thread is loading or initialising.

1. A virtual thread waits for a monitor, and gives up its carrier.
2. The main thread, in the middle of a class, waits for the same monitor.
3. Eight other virtual threads need that class, and take all the carriers.
4. The monitor is released, and only the first waiter is woken. It never gets a carrier.

The JVM breaks this up if the second waiter is a virtual thread too, but not if it is a platform thread. In 42 recorded starts, the main thread waited for a jar's monitor 32 times while it loaded a class.
Steps 2 and 3 need cold code, as in the seconds in which a node assembles its services beside its peers' first calls.

**Fix.** `CarrierWatchdog` wakes a virtual thread every 2 s. While that does not run, it doubles the limit on carriers, and afterwards it halves it again. It logs a warning, and so also shows a node that is only starved.
A higher limit alone was not enough, in about one run of 25: the scheduler starts a carrier only when a task joins an empty queue or fills one. So the watchdog also submits empty tasks until one starts.

**Cost.** One platform thread. A node whose virtual threads wait 2 s for a carrier has more carriers for a while.

**Test.** `PinnedCarriersTest` forces those steps in a node's process, with a class and a monitor of its own. Without the fix, `/healthz` never answers.

**What else was tried.** 140 starts with a single carrier, and 42 with twelve, did not freeze. A search of the static initialisers that a restart runs, ours and the libraries', found cycles only between a class and its own constants' classes.
It followed neither virtual calls nor the JDK's classes. The JVM's first trim of its native heap, and a stray signal, are still not ruled out.
