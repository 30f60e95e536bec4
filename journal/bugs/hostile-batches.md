# Small bodies took cores or the stack (SE5, SE10)

> SE5, SE10

**How it showed.** A header of 16,000 equal names took a core for seconds. 50,000 empty gzip members gave a 500.

**Cause.** Each repeated name counted up from 1. The JDK recurses for each empty member.

**Fix.** The last number of each name is remembered. Over 200 empty members in a row are bad input.

**Cost.** None.

**Tests.** `HostileBatchesTest`.
