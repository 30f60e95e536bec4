# One life for the drafts of covers and capacities

> Four strategies each kept, handed over and reported their own draft

`DraftSource` was meant for every strategy, but its draft is sites with a certificate for the nearest site. A cover's bound has boxes, and a capacity's sites come with an assignment, so their strategies were written beside it, and then from each other.

| Step | Now in | Used by |
|---|---|---|
| The first sites, and which outlive a removal | `StartingSites` | `DraftSource`, both drafts below, and roads for the first |
| The best k sites and bound; the rule for warm sites; the handover; the count of repairs; when to stop | `RadiusDraft` | Covers and capacities |
| The same for the fewest sites | `SiteCountDraft` | Covers and capacities |
| Reports of progress | `StrategyContext` | Every strategy; `Searches` still makes its own |

**Not joined.** Each kind of certificate is carried across a removal in its own way: rows are looked up, boxes are counted again, and a road's rows are compared with their stops. One class for all would be a switch over three proofs.
Roads, and questions for the fewest sites, hand no draft to a standby.

**The check** was 114 seeded plans of 57 questions, fresh and warm, before and after. Their sites, radii and bounds are the same to the bit. One rule did change: under a capacity, a run with no fewer sites no longer replaces the best.

**It found a bug.** At first 15 of the 57 differed between two runs of one build. `BallSweep` forked even on a pool of one thread, and the thread that waited for the pool could take a half. Every bound was true, but a seed did not repeat it.
