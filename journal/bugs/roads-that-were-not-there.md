# Plans by road that ignored a gap

Each of these gave a plan that `depot verify` accepted, since the verifier has the same map and the same rules.

| What happened | How we knew | Now |
|---|---|---|
| A given depot or candidate counted as standing at its stop. At 5 km from the road, its trips were 15 minutes too short, and a plan preferred it to a plot beside the road | A plot 1.1 km from the road scored 0 s | Its leg starts each search from it. The bound and the verifier weigh each candidate with its own leg |
| A small island was left out of the map, and its drops snapped across the sea | Comino's 70 buildings had legs of 1.2 to 2.4 km to Malta and Gozo | The map keeps the left-out stops that are over 1 km from its own. A drop that is nearest to one of those is off the map |
| GraphHopper skips a block of an unknown type, and no checksum covers that type | Of 189 flipped bits near the starts of Andorra's blocks, 14 gave a map without 4 to 6% of its vertices | `PbfFraming` knows the two types |
| Between semicolons, `1.250` was 1.25 s even beside `2,5` | Reading the code | A column has one decimal mark |

## The options for islands

- **Keep every small group.** The nearest road of 430 of Malta's 10,150 buildings is in one, and each group would take a depot.
- **Call every such drop off the map.** That refuses the 360 that are not on Comino too.
- **Only beyond a gap.** At 250 m that is 80 buildings on Malta and 25 on Prince Edward Island; at 500 m, 70 and 13; at 1 km, just Comino's 70. We took 1 km.

## A search that gave up while it was gaining

One site for four drops on Prince Edward Island's map, from a start 25 hours away, was refused at a factor of 12. A proof had lowered the trial radius from 763 s to 31 s, where the optimum is 144 s,
and each of the twelve late stages raised it by at most 10%. Now only the stages that gain under 1% count.

`independent-check/roads` confirms radii, demand and certificates with SciPy's Dijkstra, and on small maps each refusal with an integer programme.
