# Three sentences about a plan were false

> IN4, IN22

IN4, IN22.

**How it showed.** For sites at drops, `depot verify` said that no sites at all could beat the bound. Under `--max-moved` the summary said that more sites would not help. And the radius in "it takes at least m to reach" was rounded up, which claims more than was proved.

**Cause.** Each sentence was written for the plainest question.

**Fix.** The bound is said to be for sites at drops, and `--sites` is listed as not checked. More sites are said not to help only if the radius is 0. That radius is rounded down.

**Cost.** None.

**Test.** `ForgedFiguresTest`.
