# Python saved a frame in part, or twice

> CL1, CL3

**Found by.** An independent tester of clients.

**How it showed.** One row of 200,000 was outside the allowed area: 196,608 were saved, and the error said that nothing was. A frame that had grown after an interruption, or that was first sent under an id, counted twice.

**Cause.** Only `depot ingest` checked the area, the total weight and the open loads before it sent rows.

**Fix.** Python makes those checks before it opens a load. The partition itself refuses the rows of an unfinished load under their hash, for every client; it cannot see that longer rows begin with them. A refusal speaks only of its own batch, and Python adds how much of the load is saved.

**Cost.** Two more small requests for each `ingest`.

**Tests.** `CountsOnceIT.aClientThatHasAllTheRowsChecksThemFirst`, `everyClientSavesTheSameRowsOnce`; `test_area.py`.
