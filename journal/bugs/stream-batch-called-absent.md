# A retraction called a stream's saved batch absent

> TF3

**Found by** an independent tester of the fix that gave streams their offsets, before it was released.

**How it showed.** A batch was saved over HTTP with its offsets. Its retraction got 404, "has no batch", and its drops stayed.

**Cause.** Its receipt's id ends in its offsets, and a retraction looks for the plain id.

**Fix.** Before it answers 404, the route looks for such receipts, and then answers 409 with the ways to take those rows back. One id has many spans, so a retraction by id would be ambiguous.

**Cost.** A retraction that finds no batch reads a page of receipts in each shard of its path.

**Test.** `StreamsIT.aStreamGoesOnThoughRowsHaveLeftItsSourceAndAPurgeHasForgottenThem`.
