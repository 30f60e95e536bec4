# The scheduled answer is ready before it is asked

> A background search hands over a draft, and the published plan still gives the ids and the moves

**Problem.** One second of search proves 1.15 to 1.2, and a minute 1.05. The planners are idle all day, and know the night's question.

**Options.**
- *Treat the background result as the earlier plan.* Moves and ids would then count from a plan that nobody has seen.
- *Treat it as a lost planner's draft.* That resumes on the draft's own cut, which may be hours old and no longer readable.
- *A prepared draft beside the earlier plan,* which we chose. It replaces only the first sites and the certificate. `MoveLimit` and `SiteLabeller` still see the published plan.

**When it counts.** The question must have an equal goal, rules, scope and constraints, and must not be fresh. The cut must descend from the draft's. After a removal the draft is ignored, not proved again within the plan: that proof has two seconds and no discs, and the background repeats its search within seconds.
If another plan has been published since, only the certificate is used, because the sites might all be moves.

**Rounds** last 10, 30, 90 and 270 s, each from the last one's draft, until one changes the factor by under 0.0005. Every planner searches by itself, so a takeover needs no transfer.

**Gain.** One run on 32 cores, with 667 million courier-dense drops, k = 2,000 and eight threads; not verified. The published plan had 1.0595, the first round 1.0590 and the second 1.0557.
A one-second question then gave 1.0557 in 0.83 s, where a fresh one gave 1.20 on another such cluster. It came before the rounds of 90 and 270 s, so the target of 1.05 is not shown. These methods end near 1.047.

**What-ifs** now go to the busy planner that would give them most threads. That has not been measured. Before it, `lab/run crowd` gave 1.77 on average and 2.08 at worst: there the nightly plan's 32 threads share the machine with every node, and a what-if searched for only 0.43 s.
