# A small question with a huge plan ended every planner (SE3, RQ2, RQ8, SE10)

> SE3, RQ2, RQ8, SE10

**How it showed.** A score with one long column name ended each planner in turn for lack of memory. Five values of k with 100,000 depots were planned again and again until the
deadline. A sparse table of columns got a 500.

**Cause.** Nothing bounded a plan, which repeats a column's name for each site and the depots for each k, and must fit one message. A lost planner's question went to the next
without end. And a planner parsed the filled table under a limit that the node had applied to the sparse one.

**Fix.** The node refuses with a 400 if `PlanSize` estimates over 56 MiB, or if the question as forwarded breaks a planner's limits. A body that still exceeds a message is a final
422. A question is given up once three planners that had it are down, or two if it is large. It is always moved once: a planner that it has killed looks like one that was
stopped. [The last planner is now spared too](last-planner.md).

**Cost.** The estimate takes k sites even where there are fewer drops, so eight values near 100,000 are refused on any data. A large question is written and scanned once more on
the node. It no longer survives the loss of two planners at once.

**Tests.** `QuestionSizeTest`, `AsynchronousDeadlineTest.aLargeQuestionThatHasLostTwoPlannersIsNotGivenToAThird`.
