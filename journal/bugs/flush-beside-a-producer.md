# A stream's flush never returned while another thread added rows

> CN7

**Found by** an independent tester.

**How it showed.** One thread added 1,500 rows a second. Another's `flush` still waited after 30 s, in Java and in Python, though 40,000 later offsets were confirmed.

**Cause.** It waited until no range was being sent, and a steady stream always has one.

**Fix.** It notes the next offset as it begins, and waits only for the rows below that. Python's sender also fails now if it cannot start a thread, where a flush would have waited for ever.

**Cost.** None.

**Tests.** `StreamSenderTest.aFlushDoesNotWaitForLaterRows`; Python's `test_a_flush_does_not_wait_for_later_rows`.
