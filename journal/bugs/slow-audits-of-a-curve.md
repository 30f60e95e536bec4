# Slow audits of several values of k were never in time

> KL18

KL18.

**How it showed.** On counted work, with eight audits of a second each and a trickle of batches, a question of 40 s was refused after 45 audits: "the final audit keeps taking over 4.5 s".

**Cause.** A slow audit is meant to be repeated on a new cut, from what the nodes remember. But on each new cut some values of k improved their sites for the new drops, and those needed whole audits again.

**Fix.** Once its audits have taken longer than a cut stays fresh, `CurveStrategy` spends none on better sites. Sites that have been audited stay, unless the guaranteed factor fails.

**Cost.** Such a plan does not adapt to the drops of its last seconds. All its first audits must still end within `seconds` plus 10.

**Test.** `SlowCurveAuditsTest`.
