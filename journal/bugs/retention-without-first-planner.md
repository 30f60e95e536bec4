# Retention stopped while the first planner was dead

> TO1

TO1. A tester of the operator's tools found it.

**How it showed.** With a retention of 10 s, and the first of two planners killed, a named plan was still served after 90 s.

**Cause.** Only the first usable planner on the map deleted expired plans. Only a group's leader reports a node away, so a dead planner that holds no replica stays first for ever.

**Fix.** Every planner that is a member deletes them, which is harmless to repeat. A plan's age still comes from the chain's own clock alone. The other duties of the first planner, warming up and keeping connections open, affect only speed.

**Cost.** Each planner asks the catalog for expired plans, once in ten minutes at usual periods. If the planners were given different periods, the shortest now applies. Nothing expires while every planner is down.

**Test.** `RemovalsIT.namedPlansExpireWhileTheFirstPlannerIsDead`.
