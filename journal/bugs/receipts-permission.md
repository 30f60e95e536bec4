# The ingest token could read small batches back

> ST15, SE7

ST15, SE7.

**How it showed.** It read each batch's hash from `/receipts`, and found the drop of a one-drop batch in seconds.

**Cause.** Every read under a partition was open to it.

**Fix.** That route needs the export token, as the drops do. So does a version's digest: the difference of two is a batch's hash.

**Cost.** The ingest token loses two routes that only `depot backup` and `depot verify` use.

**Test.** `TokensIT`.
