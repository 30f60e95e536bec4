# A late copy of a question that had got 400 was published

> UL14

**Found by.** An independent tester of the clients.

**How it showed.** A question named a partition that did not exist, and got 400. The partition was added, and a copy that had been held up was published, and superseded a later plan of its name.

**Cause.** That refusal, and the 422 for a format level, depend on the cluster's state, and came before the catalog noted the key.

**Fix.** `PlanRequests.refuse` closes the request first, if its client has said that a refusal is final. The late copy gets 422, with the same reason.
The 403 for a reserved name cannot close the request, or whoever gets it could end an administrator's under the same key. So from format level 6 the chain keeps that name reserved against that one request (`RefuseName`), and the late copy gets 403 too.

**Cost.** One commit for such a refusal, and a 503 in its place while the catalog is down.

**Tests.** `PlanRequestsTest.aLateCopyKeepsAFinalRefusalThoughTheClusterCouldTakeItByThen` and `PlanRequestsTest.aLateCopyIsStillForbiddenANameThatHasBecomeFree`.
