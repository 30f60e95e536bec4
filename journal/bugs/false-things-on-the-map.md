# The map showed and did false things

> Nine faults, found by using the page as a new user would

The page's tests followed the paths that its author had in mind. Each of these lay one step beside them. `MapWhatIfIT` has a test for each.

| Fault | Cause | Fix |
|---|---|---|
| Arrows of up to 7,437 km between two fresh plans | Ids were trusted if half of the pairs were near. Fresh plans number their sites in a like order, so that happened by chance | Pair by distance. An id pairs only a site that was dragged, in a score whose other sites have not moved |
| "1 site moved" beside "0 depots moved", and no list | The plan counts an opened site as moved, and the comparison does not | The plan's sentence says so, and gives way to a comparison, which lists every change |
| A click on a live node threw an error | A node and a group both have `replicas` | Ask the list of groups |
| "No plan can do better", though depots were kept | The bound holds only for the question | The headline names the kept depots and the siting |
| A hung node stayed "healthy" | The request had no timeout | After 8 s the badge says `no answer`, and the picture is cleared |
| Back left a dragged depot pinned | The pin was written to the address before the step | It is part of the step |
| A what-if took the nightly plan's name | The field kept its text | It is cleared after each answer |
| The archive listed 497 for 3 kept and 497 new, hid areas, and called unrelated what-ifs superseded | | The column is *New depots*, areas are marked, and only a name supersedes |
| "3 - 6" meant 3 and 6; a hidden bad field stopped the form; uploads lost columns, quotes and semicolons | Parsers of our own | Ranges are strict, hidden fields are disabled, and Papa Parse reads the file |

For the first, we weighed trusting ids whenever `movement.fromPlan` names the other plan. The planner passes ids on by distance, so pairing by distance gives the same answer with no special case.
