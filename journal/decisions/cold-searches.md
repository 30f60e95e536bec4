# Searches in a cold JVM

> A first search waited for the compiler; it now gives the compiler less to do, and starts it sooner

**Problem.** The first ten-second search of a planner on a quiet machine proved 1.068 to 1.077, and later ones 1.057. Both of its optimising compilers were busy from the start of that search to its end.
