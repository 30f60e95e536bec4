# The nightly plan waits for loads

> Up to an hour while they grow, and two minutes once they have stopped

**The problem.** A review of the defaults found that the nightly plan could cover half of a file that was still being sent. It was `complete`, and only `openLoads` said so. Nobody reads that at night.

| Option | Why not |
|---|---|
| Mark such a plan partial | `missing` names partitions that were unavailable, and a partial plan never becomes the latest. One forgotten load would end all nightly plans |
| Wait while any load is open | A load that was left open would cost the whole wait every night |
| Record in the log when a load last grew | A new format, and a clock in the replicated state, for one reader |
| **Watch the open loads' rows from the planner** | Chosen |

Before each attempt the scheduler lists the open loads of the question's partitions, and again every ten seconds while it waits. The hour counts from the plan's time, or from the end of a restore, so a planner that restarts does not
extend it. A planner that has not seen an abandoned load before waits two minutes for it. The plan begins one listing later than it did. A load that is opened after that can still be covered in part, and is listed.

**A wrong guess.** We first took the open loads from a pin. The test over real processes then never waited: a pin leaves out a load with no rows. A night of 600 small files, each of one batch, would never have shown an open one.

The limits are judgements, not measurements: a night's 40 million drops load in well under a minute, and a sender outlasts a restart within one.

**Tests.** Three cases of `NightlySchedulerTest`, and `NightlyIT.itWaitsForTheRestOfALoad`.
