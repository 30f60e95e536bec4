# Seams for new questions

> A question is made of parts and a set of rules; each layer lists the rules in one place, and queries own their bytes

## The problem

Windows, covers, capacities and roads were to be built side by side. A review counted 46 to 98 files that named the types which each would change, and mostly the same ones.
`Question` and `Plan` had 17 positional fields each, and a question's kind was inferred from zeros. `MinRadiusStrategy` (699 lines) alone held the warm start, removals, takeover, late drops and the limit on moves.
Questions had no format level, so during a rolling upgrade a new query would have reached nodes that cannot decode it.

## Options

| For | Option | Verdict |
|---|---|---|
| The rule | One sealed value: nearest, or all but some, or capacitated | Rejected: a cover and a capacity must be asked together |
| | A record with one sealed field for each aspect (metric, reach, assignment) | Rejected: three switches of one case in every layer, and a rule that only reports has no aspect |
| | A set of sealed rules, with `NearestSite` as the default member | **Chosen.** The compiler lists the switches to extend. A pair is refused until one of the two says that it was built for the other, so rules that are written apart cannot ignore each other |
| | The same, with an open interface | Rejected: it saves one edited file, but users could implement it, and no switch would be checked |
| A rule's details in `plan.json` | A component of `PlanDocument` | Rejected: one more file that everyone edits |
| | A record under the rule's name | **Chosen.** `EveryFieldForgedTest` does not notice a rule that none of its plans has, so that is a step in the guide |
| `Plan` | Parts alone | Rejected: each new field would break every caller. `PlanBuilder` breaks none |
| The refusal by level | In the route, and again in the planner for the schedule | Rejected: `PlanRequests` sees both, before anything is sent or noted |
| `Searches` behind an interface | | Not done: nothing would implement it. `LateDropRepair` takes its short search as a function |

A window is not a rule. It says which drops count, so it is a `DropFilter`, and every query passes through it.

## What it showed

- 96 reproducible questions gave the same bytes of question and plan (but for the wall clock's times), the same certificates' rows, and the same refusals as release 0.1.0. They covered three spaces, with and without a search, and every option.
  The steps' times, which count work there, were the same too. `QueryTypeTest` holds the released bytes of all eleven queries.
- Two trial rules, one with a query of its own, changed six existing files. They ran alone and together, in an area, on a curve, over files and on a cluster, and forged details were rejected.
  With one or two of three nodes still on 0.1.0, the cluster refused the rule and answered a question with an area. After the last upgrade it answered the rule. The trials were not kept.

## What is left

- `DraftSource`, `LateDropRepair` and `MoveLimitRepair` need only a `StrategyContext`, but they tally to the nearest site, and prove today's bound. A cover or a capacity must give them its own audit. Its shape was not guessed at.
- `MinSitesStrategy` does not use them. To give it warm starts and takeover would have changed its answers.
- No rule that replaces `NearestSite` has been tried, and no second filter. Until there is one, questions of one series always have the same drops.
- A scoped question still gets an empty `NetCache`.

## A wrong guess

That the verifier's checks could each be left to merge what other verifiers had seen. A new check with no part in a `PartialVerification` would then have passed without seeing those drops. It now refuses.
