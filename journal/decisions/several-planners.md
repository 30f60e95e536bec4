# Several planners on one question

> Idle planners run the whole search on the same cut, and the best sites go with the best certificate

**Problem.** On 99 machines the median factor was 1.077, the first plan's 1.116, and that after a takeover 1.113. The planner's machine was slow, and two warm planners stood idle.
