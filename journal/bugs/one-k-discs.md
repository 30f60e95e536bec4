# The plan for one k said that it had no discs (RQ9)

> RQ9

**How it showed.** `GET /v1/plans/ID?k=K` had `"discs": 0` and no `superseded`, so `depot verify` rejected what a client fetched by it.

**Cause.** It was written from a plan that had been read without its certificate.

**Fix.** It is written from the whole body, and gets its publication as any plan does.

**Cost.** That route reads the certificates too.

**Tests.** `PlanRoutesTest.thePlanForOneKHasItsDiscsAndItsPublication`.
