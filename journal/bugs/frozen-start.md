# A starting node froze for good

> IC9

Id: IC9.

**How it showed.** Once, a node with no AOT cache [stopped answering](../decisions/independent-check.md#on-the-fixes-that-followed) five seconds after its start, and never said that it serves. So its main thread and its virtual threads stopped together.
There is no thread dump, so **the cause below is inferred**: it is a real deadlock with those symptoms, and the only one that we could force.

**Cause.** In JDK 25 a virtual thread keeps its carrier while it waits for a class that another thread is loading or initialising.

1. A virtual thread waits for a monitor, and gives up its carrier.
2. The main thread, in the middle of a class, waits for the same monitor.
3. Eight other virtual threads need that class, and take all the carriers.
4. The monitor is released, and only the first waiter is woken. It never gets a carrier.

The JVM breaks this up if the second waiter is a virtual thread too, but not if it is a platform thread. In 42 recorded starts, the main thread waited for a jar's monitor 32 times while it loaded a class.
Steps 2 and 3 need cold code, as in the seconds in which a node assembles its services beside its peers' first calls.

**Fix.** `CarrierWatchdog` wakes a virtual thread every 2 s. While that does not run, and the carriers use no processor time, it doubles the limit on carriers and logs a warning. Afterwards it halves the limit again.
A higher limit alone was not enough, in about one run of 25: the scheduler starts a carrier only when a task joins an empty queue or fills one. So the watchdog also submits empty tasks until one starts.

**A first version** also gave more carriers to a node that was only busy, as one was under 600 exports on two cores. A lower limit stops no carrier that still finds work, so they only grew.
With a standing queue of 1,000 tasks of 20 ms on one core, 8 carriers became 128 in 24 s, and a platform thread, as replication uses, got a twelfth of its earlier share. Now they stay 8.

**Cost.** One platform thread. With 500 threads waiting for the class the deadlock lasted 13 s, and with 4,000 it lasted 19 s and took 280 MB. Carriers that all wait for a stalled disk get others too.

**Test.** `PinnedCarriersTest` forces those steps in a node's process, with a class and a monitor of its own. Without the fix, `/healthz` never answers. `CarrierWatchdogTest` has the busy carriers.

**What else was tried.** 140 starts with a single carrier, and 42 with twelve, did not freeze. A search of the static initialisers that a restart runs, ours and the libraries', found cycles only between a class and its own constants' classes.
It followed neither virtual calls nor the JDK's classes. The JVM's first trim of its native heap, and a stray signal, are still not ruled out.
