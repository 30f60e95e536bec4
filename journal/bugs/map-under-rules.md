# The map said what was true only of plain plans

> MP3, MP4, MP5, MP6, MP7, MP8, MP9, MP10, MP11, MP12, MP13

**Found by.** An independent tester of the map.

**How it showed.** Unserved drops were called beyond the radius. A bound for a share of the weight was stated for drops. A town got its nearest depot as if that served it. Full depots looked empty. One plan had two factors. A dragged depot was paired with another. Smaller: no warning of swapped coordinates, a white button on white, towns not found with their state, and a banner that stayed.

**Cause.** The page's words predate weights, covers, capacities and roads. Pairing by id relied on pins in the address.

**Fix.** The words, the cards and the table follow the plan's rules, and give weights. A score's sites are paired by id. The archive lists the plan's own factor.

**Cost.** None.

**Tests.** `MapRulesIT`. The circles of MP10 and the banner of MP13 have no test.
