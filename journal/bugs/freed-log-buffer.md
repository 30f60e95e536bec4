# A buffer that was freed under a log's writer (no id)

> no id

**How it showed.** By reading. As it closes a log, Ratis waits three seconds for [the thread that writes it](log-writer-outlives-its-run.md), and then frees that thread's direct buffer. We confirmed that
the memory is really released on JDK 25. A writer that wakes from a hung disk while the log closes, between extending its file and encoding an entry, would write to freed memory.
We did not see a crash.

**Cause.** Ratis frees the buffer whether or not the thread has ended.

**Fix.** `RatisInternals.keepBufferOfStalledWriter` gives Ratis an empty buffer to free if that wait runs out. The garbage collector frees the real one.

**Cost.** A mebibyte until the next collection, after such a stall. We use two more private fields of Ratis.

**Test.** `AppendEntriesHandlerTest.theBufferOfAWriterThatOutlivesItsRunIsNotFreed`. It checks which buffer Ratis frees, since no test can hold a thread in the middle of an entry.
