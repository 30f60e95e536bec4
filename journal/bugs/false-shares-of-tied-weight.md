# `verify` passed false shares of tied weight, and a false base of a capacity

> K23, in part; UH1, UH4, VH4

**Found by.** A reading of the documents.

**How it showed.** Two drops of 10 and 20 were equally near two depots, and a plan that gave each depot 15 of that passed. So did a site's radius that only another site's tied drop had, and a `capacityMeanOf` of half the truth, with the capacity to match.

**Cause.** Tied weight was checked as a flow, which can split a drop. To decide whether whole drops give the figures is a subset sum. And a multiple of the mean is that of the search's first cut, which the drops of the final one do not show.

**Fix.** A weighted drop that ties must count for the site that the audits' rule names: the first of the least `Points.tieBreaker`. The verifier uses that only among the sites that it has itself found tied. A drop among over 256 stacked depots now follows that rule too. Drops of weight 1 may still go either way, but only to a site whose count, radius and nearest drop admit them.

A `capacityMeanOf` below the drops' weight is rejected in a plan over files. In a cluster's plan it is true if drops arrived during the search, so `verify` says that it is not checked, unless the archive has the plan. Rejecting that too failed true plans, as a tester of the fix showed (UH4). To name the first cut in the plan would not help, since that could be forged with it.
**No verifier can close this without the archive.** A true plan whose last drops came during the search, and a forged one whose drops all came before it, can be the same bytes over the same drops.
Rejecting only under `--url`, once the plan has left the archive, was tried too, and undone for the same reason (VH4).

**Cost.** A weighted plan of 0.2.0 is rejected if it broke a tie among over 256 depots otherwise.
The audit of `cover.beyond.sites` follows that rule too. 0.2.0 broke those ties in the order of its k-d tree, and demanding the rule alone failed its true plans (UH1).
So the verifier makes a second tally in that order (`KdTreeOrder`), and a plan must match one of the two. Both keep every weighted drop whole. A search for any split was not built: it may not end in time on a true plan.
A weighted cover with such ties may be rejected if nodes of both releases audited it, during an upgrade.

**Tests.** `ForgedWeightsTest`, `TiedWeightsTest`, `VerifierTest.rejectsCountsThatNoBreakingOfTiesGives`.
