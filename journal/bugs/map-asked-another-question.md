# The map asked another question than it showed

> MQ1, MQ2, MQ3, MQ4, MQ5, MQ6, TH5

**Found by.** An independent tester, who used the map in Chromium as a new user would.

**How it showed.** After an edit, a what-if dropped the given depots and the candidates: 6.5 km became 37.4. A second drawn area was joined with the first. A file of depots was used for ever. A plan from the archive left the last plan's count in the form. "All but" became "Only" on a reload. "Jackson, Missouri" found Mississippi. Kept candidates that had not been chosen lost their names.

**Cause.** The question lived in the form's inputs, the address, the shown plan, the tick boxes' own properties and a record of the last filling. States were matched by the letters of their codes.

**Fix.** A `Draft` is a plan's question and the user's edits. Inputs write to it; the form, the address and the request are made of it. Another plan starts a new draft. A score keeps the draft, and the address names the draft's plan in `from`. States and countries are matched by their names. Candidates with columns are asked for again, and their file then lasts from one what-if to the next.

**Options.**
- Keeping typed fields when two plans agree on them was the old rule, and is what hid an emptied date. Only the seconds, "Start afresh" and the drawn area's purpose now outlast a plan.
- Given depots could have had a list of their own through a run of edits. Pins already follow ids through scores and reloads, so an edit pins them.
- Intersecting a drawn area with the plan's needs polygon clipping. The drawn one replaces it, as the form says. Exclusions still add up.
- Storing every candidate's columns in the plan would spare the second upload, but changes a stored format.

**Left.** The page sees columns only on the chosen candidates. If a file's only column is a numeric id, or the chosen rows are blank, it does not ask for the file, and the others lose theirs.

**Tests.** One for each id in `MapRulesIT`; all seven fail on the old page. The first draft listened for input only once the map had opened, and missed a file that an older test chose earlier. The test of MQ1 at first failed for a wrong reason: its capacities could not hold the drops once a site was removed.
