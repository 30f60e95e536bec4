# The read token's `latest` left drops out

> TL2

**Found by** an independent tester of the clients.

**How it showed.** With two readable names, `latest` without a name gave a plan of 2 drops of 1,002.

**Cause.** It was the newest of each readable name's latest, and those may leave drops out.

**Fix.** `LatestAmongNames` searches those names for the newest plan of all the drops. It records that id in the chain before serving it, so a deletion gives 410 and never an older plan.

**Cost.** The first such read of each plan is a write to the catalog, and a few more reads. Backups do not keep that record.

**Test.** `LatestAmongNamesTest`.
