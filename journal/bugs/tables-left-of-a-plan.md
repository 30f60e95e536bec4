# What was left of a plan counted as drops (IN6)

> IN6

**How it showed.** A plan had been written into its directory of drops, and its `plan.json` was then removed. Its `certificate.csv` and `sites.csv` were read as drops, and after another plan its `candidate-sites.csv` still was.

**Cause.** A table was either the plan's by `plan.json`, or drops. [That rule](files-named-like-a-plans.md) had no third answer.

**Fix.** A table that resembles a plan's, but is not of the plan beside it, refuses the directory. `candidate-sites.csv` and `certificate.csv` are known by their names, and `sites.csv`, `sites.geojson` and `discs.csv` by how they begin.
A first version missed `sites.geojson`, and the `sites.csv` of a plan of one round.

**Cost.** Drops in a file of one of the first two names must be named on the command line, and so must a `sites.csv` that begins `x,y,id`.

**Tests.** `MisreadInputTest.theCandidatesOfAPlanThatLostItsPlanJsonAreNotDrops`, `MisreadInputTest.aTableThatIsLeftOfAPlanIsNotDrops`, `MisreadInputTest.aPlansSitesAreNotDropsInAnyFormat`.
