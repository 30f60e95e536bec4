# Shares of another assignment

> A share's fingerprint covers every file from which a plan is read

**Problem.** Over files, `depot verify --join` accepted a plan with a capacity whose `assignment.csv` had changed since its shares ran. With one box moved 30 degrees south,
the join said `Verified`, and one verifier said that a drop had no depot. Shares report what they saw by the number of each box, and the join took those sums for the new boxes.
On a cluster the comparison with the archive covers that file.

**Cause.** The fingerprint had its own list of a plan's files, which lacked that one.

**Choice.** `PlanFiles.contentsOf` is the one list, for writing a plan and for its fingerprint. Adding the file to the second list would have left the next new file out again.
