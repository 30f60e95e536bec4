# Vans passed a barrier where a footpath meets the road

> UL6

**Found by.** An independent tester of the clients.

**How it showed.** A trip took 120 s through a bollard, where the way round takes 6,032 s. Also open were `access=hgv` and other classes, `barrier=bollard;gate`, and a closed road with an hour of `conditional` access.

**Cause.** GraphHopper ignores a barrier whose node is on two ways, and takes an unknown value of access, or any permitted time, for a yes.

**Fix.** `BarrierEnds` marks the ends of edges at closed barriers, and each gets a vertex of its own. To have GraphHopper skip footpaths would have moved stops all over a map, and left the junctions of roads. The other tags are closed.
Three more follow OpenStreetMap's wiki (Tag:access=delivery, Key:access and Key:locked), and not GraphHopper. A road for `delivery` is open to a van. A node's `access` counts without `barrier` [only at an entrance, or where nothing else is](other-features-closed-roads.md). `locked=yes` closes a gate whatever the law allows.

**Cost.** A stile or a locked gate that is mapped on a road's own node, though it belongs to the path beside it, now closes that road. A van may drive through a road for `delivery`, as through one for `destination`: a stop is one vertex, which cannot be reached and left and yet not passed.

**Tests.** In `OsmTagsTest`: `eachRoadEndsAtABarrierOnAJunction`, and fifteen more cases of tags.
