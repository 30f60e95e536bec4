# Drops snapped across water

> K19

**Found by.** A reading of the documents.

**How it showed.** A drop on an island without roads, or on the far bank of a river, got a straight leg across the water at 20 km/h. `depot verify` accepted the plan.

**Cause.** A map knew only roads.

**Fix.** A map also has *shores*: directed pieces of at most 250 m, with the water on their right, as OpenStreetMap's wiki defines `natural=coastline`. A place snaps to the nearest stop to which its leg does not enter water, and is off the map if there is none.
A place that lies in the water, such as a houseboat or a poor geocode, still comes ashore. The test is exact in whole centimetres, and the verifier has its own.

| Option | Why not |
|---|---|
| Cut-off stops along each island's shore, with no new format | They also take the mainland's drops that are nearer to the island than to a road, and do nothing for rivers |
| Forbid every crossing of a shore | A drop a metre into the water would be off the map |
| Forbid only a leg that both enters and leaves water | One stop on a slipway would serve every island within 5 km |

Those three were reasoned about, and not built. On real buildings, with k = 20:

| Extract | Off the map, without and with shores |
|---|---|
| Malta, 10,150 buildings | 70 and 83 |
| Prince Edward Island, 77,804 | 4 and 5 |

**Cost.** A map with shores is of file version 2, and a cluster takes it from format level 6. Other maps keep their format and names, and know no water: those of 0.2.0, of `--vertices` and `--arcs`, and of an extract that has only roads.
A drop on an island is slow to snap, since every stop in reach must be shown to lie across water; boxes of stops in the shadow of one piece are skipped.
An import reads the extract up to three more times. The file grows by 16 bytes a piece, which can outweigh the roads of a coast. Legs are still straight, so a place that has no dry line to any stop is off the map even if a footpath leads there. Twelve of the 13 more on Malta stand together on one headland.

**Still open,** and with no fix, on a map without water. An island and a field 890 m from the same road give the same map and the same drop, so no rule can refuse one and serve the other.
The coasts of the map page are right only to about a kilometre, and would put drops on the mainland off the map.

**Tests.** `OsmWaterTest`, `ShoresTest`.
