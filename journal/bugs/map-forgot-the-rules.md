# The map and Python asked again under other rules

> MP1, MP2, RV4, TH4, TL7, TL9

**Found by.** Independent testers of the map and of clients, and a review.

**How it showed.** An edit of a plan by road was scored in straight lines. A what-if lost the capacity, the cover and the window. Depots lost their own capacities when a plan was given again. A drawn area replaced an uploaded one, and after a first fix, the plan's own.

**Cause.** The page listed the fields to carry over, and the list fell behind. A plan kept its depots' capacities only if they had also been sent as a column.

**Fix.** `rules.js` starts from the plan's whole question, and lists only the fields to leave out. The form shows what is kept. `SiteLabeller` gives every such plan the column `capacity`. Plans that 0.2.0 stored lack it still.

**Cost.** None.

**Tests.** `MapRulesIT.aWhatIfAndAnEditKeepEveryRule` and `aDrawnAreaIsShownAsItIsAskedAndJoinsThatOfAFile`.
