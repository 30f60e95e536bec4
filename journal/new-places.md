# Drops in new places

**Problem.** Two reviews found that a few drops where none had fallen before took a ten-second plan from a factor of about 1.07 to between 1.1 and 2.0.
Our benchmarks saw nothing, since their new drops fell where the old ones lay.

A search on a cluster now leaves a few sites spare, and drops that arrive meanwhile take them. The coarse levels of a cached net follow every cut.
