# A hint cost the result

> ZR4

**Seen.** On 99 machines a warm plan of one second returned 51 km, straight after plans of 38.3 and 39.4. That is the radius of greedy sites. New places had arrived meanwhile, and queries took half a second.

**Two causes,** found by reading, and then shown on counted work.

- With no time left after its first pin, the plan skipped its search, and so also the step that gives new places a site. A remote drop then broke the guaranteed factor, and that repair ends with greedy sites.
- With a little time, it moved sites to the new places and set four more aside. Each left a gap of about a third of the radius. The search that should have closed them counted only sites whose audit had ended, and none had.

Late drops beyond the spare sites had the [same weakness](gaps-left-open.md).

**Options,** on the hulls of 667 million `courier-dense` drops, from 1,996 sites of radius 37.41 km. One thread, counted work, six sets of new places each.

| Three new places | Work, s | Radius, km | Sites moved |
|---|--:|---|---|
| **Polishing alone** | 0.2 | 37.57 to 37.63 | 6 to 38 |
| | 0.6 | 37.50 to 37.64 | 6 to 36 |
| Cooling with a price on moves, then polishing | 0.2 | 37.82 to 38.87 | 12 to 49 |
| | 0.6 | 37.47 to 38.00 | 10 to 43 |
| | 2 | 37.42 to 37.73 | 14 to 57 |
| Eight places: polishing alone | 0.6 | 37.74 to 37.98 | 91 to 134 |
| Eight places: with cooling | 0.6 | 37.69 to 39.31 | 60 to 136 |

We had expected to need annealing. Polishing alone is as good on average, and has no bad runs.

**Fix.** `HullRepair` polishes against the remembered hulls for 0.1 to 0.4 s, with one query and no audit. A warm plan of under three seconds starts with it if a place is new, however late it is, and sets no sites aside.
Any plan uses it for late drops that its spare sites do not reach. `ShortPlansTest` has both cases.

A first version threw away a polished result that was over 5% longer. With k = 200 on a starved machine, one of 5.1% gave way to gaps of 29%. It is now kept, as the start of the short search. No test covers that.

**Not mended:** drops too sparse for hulls, a planner that remembers none, and a limit on moves. Those plans still depend on a search with audits.
