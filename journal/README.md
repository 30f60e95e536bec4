# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.

## Plans

- [Which summary](summaries.md)
- [One round or several](rounds.md)
- [One structure for storage, index and net](segments.md)
- [How sites are searched for](search-method.md)
- [From the net's radius to the true one](settling.md)
- [Warm plans on a cluster](warm-plans.md)
- [Raising the lower bound](lower-bounds.md)
- [How the verifier checks a certificate](verifying-certificates.md)
- [The fewest sites for a radius](fewest-sites.md)
- [Areas, and questions of many megabytes](scopes-and-large-questions.md)
- [From CSV to a first plan](parsing-csv.md)

## The cluster

- [Ratis: transport, settings and footprint](ratis-settings.md)
- [The restart gate](restart-gate.md)
- [Catching up before voting](catching-up.md)
- [One command that founds, joins and rejoins](bootstrap-and-identity.md)
- [Placement and repair without heartbeats](placement-and-repair.md)
- [A batch counts once, for ever](batch-ids.md)
- [Hints after batches are lost](lost-batches.md)
- [Old versions must not hold compaction back](versions-under-compaction.md)
- [Bytes and nanoseconds a drop](ingestion-cost.md)
- [A node's footprint](node-footprint.md)
- [A tree against a flat merge](tree-against-flat-merge.md)
- [Hedged reads against plain ones](hedged-reads.md)
- [The order of publication](publication-order.md)
- [The wait for the first plan](first-plan.md)
- [Sharing a planner](sharing-a-planner.md)
- [A nightly plan that runs once](nightly-schedule.md)

## Measuring and breaking it

- [The baseline](baseline.md)
- [The fault suite](fault-suite.md)
- [Fuzzing the parsers](fuzzing.md)
- [An independent check](independent-check.md)
- [The compiler lost an object](jit-miscompilation.md)
- [The map is one document](map-page.md)
- [What plans reach on a cluster](reach.md)
- [Reading Parquet, gzip and dirty files](reading-other-formats.md)
