# The verifier was very slow when many sites tied

> PL10

PL10.

**How it showed.** With a thousand sites within a tenth of a micrometre, 1,240 drops took minutes.

**Cause.** `TieAssignment` expanded a group of tied drops again for each of its sites.

**Fix.** A search expands each group once, and reaches each site once.

**Cost.** None.

**Test.** `TieAssignmentTest`.
