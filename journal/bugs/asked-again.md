# A refusal outlived its time, in the catalog and in browsers (RQ13)

> RQ13

**How it showed.** A refused request that was cancelled could still get a plan. One that was asked again showed as refused while it ran. A browser kept the 410 of `latest`.

**Cause.** The first final note was never replaced, a reopened request kept its text, and problems had no `Cache-Control`.

**Fix.** A withdrawal replaces a refusal. A refusal's note counts only while the request is closed. Every problem is `no-store`.

**Cost.** The entry `Withdraw`, at format level 3. Below it, the request is reopened and closed again, in two commits.

**A bug of this fix.** Below level 3, a second cancellation reopened the request for a moment, after the first had been answered. A withdrawal is no longer reopened.

**Tests.** `PlanJobRunnerTest.belowLevel3ASecondCancellationDoesNotReopenTheRequest`,
`AsynchronousDeadlineTest.aRefusedRequestThatIsCancelledIsNotTriedAfresh`, `AsynchronousDeadlineTest.aRefusedRequestThatIsAskedAgainIsNotShownAsRefusedWhileItRuns`,
`PlanRoutesTest.noCacheMayKeepAProblem`.
