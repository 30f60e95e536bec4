# Statements of the documents that the product did not bear out

> WD1, WD2, WD3, WD4, WD5, WD6, WD7, WD8, WD9, WD11, WD13, WD14, WD15, WO9

**Found by.** An independent reader of the documents, who ran their examples, and an independent tester of the operator's tools.

**How it showed.** The guide said that a purge keeps plans which it withdraws. Operators of three or four machines were told to wait for `is fenced`, which never appears there. Promise 84 named the wrong token. The guarantees gave an old run of the independent check as its last. Three upgrade steps were missing, and several sentences contradicted another page. The reader found no unlisted loss or wrong answer.

**Cause.** Fixes rewrote the page that was nearest, and not the others that repeated it.

**Fix.** Each sentence was corrected. The reader did not run zones, S3, the nightly schedule, installing, the map or the clients, and did not read the architecture or the proofs.

**Cost.** None.

**Tests.** None can check prose. `DocumentsTest` checks the links, and the tests that documents name.
