# What the fixes of 0.3.0 cost the main job

**Problem.** The fixes add work to plans and to ingestion: comparisons with the catalog's records, fingerprints of files, and one budget for the heap. Each bug's entry has its own cost. Their sum had not been measured.

**Method.** `lab/run reach --workload courier-dense --drops 120000000 --threads 24 --traffic 463 10 10`: 16 nodes and 96 partitions on one quiet AMD EPYC machine of 32 cores, a backfill, and then two plans of ten seconds for 2,000 sites while drops arrive.
Release 0.2.0 (24963dcc) and efbbd8a7 ran in turn, three times each. Every plan was verified.

| | 0.2.0 | efbbd8a7 |
|---|---|---|
| Backfill, million drops a second, at its last report | 6.55†, 9.19, 8.57 | 8.62, 8.61, 9.10 |
| Factor of the cluster's first plan | 1.0660†, 1.0679, 1.0668 | 1.0728, 1.0686, 1.0760 |
| Its wait, s | 9.12†, 9.06, 9.21 | 9.29, 9.19, 9.26 |
| Factor of the second | 1.0692†, 1.0653, 1.0637 | 1.0650, 1.0650, 1.0647 |
| Its wait, s | 9.68†, 9.77, 9.77 | 10.09, 9.65, 9.69 |
| Processor time of the whole run, s | 2,184†, 1,970, 1,943 | 1,990, 1,921, 1,877 |

† The machine's host was busy during this run.

**Result.** No cost shows in the backfill, the second plan or the processor time.
**A cluster's first plan proves a factor that is worse by about 0.006,** in all three pairs. Its radius is within 0.3%, so most of that is in its lower bound. The cause was not traced; a planner now compiles its search later than it did.

This cluster has no backup store, and no node fails. What a plan pays for a store, and what a failover costs, are in the entries of those bugs.
