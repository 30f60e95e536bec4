# A misspelt dry run erased for good

> ST12

ST12.

**How it showed.** `?dry-run=true`, `?dryrun=true` and `?dry_run=true` were ignored, and the drops went.

**Cause.** Routes read the parameters that they knew, and no others.

**Fix.** Retractions, erasures, purges, closing a load, deleting a plan or a request, and changing a node's state answer 400 to an unknown or repeated parameter. A purge's body is read strictly too.

**Cost.** A client that adds parameters of its own to these routes is refused.

**Test.** `RemovalsIT.noRouteThatDestroysAnythingIgnoresAParameter`.
