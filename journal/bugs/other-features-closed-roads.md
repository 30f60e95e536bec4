# A level crossing or a hydrant closed its road

> WL5, WH3

**Found by.** A review of the fix of UL6, and an independent tester of it.

**How it showed.** A road's node with `railway=level_crossing` and `access=private`, or a hydrant with `access=no`, cut the road in two.

**Cause.** That fix took any node without access for a barrier, except for a list of other features. No such list is complete.

**Fix.** OpenStreetMap's wiki (Key:access, Barriers) has access tags describe the feature that they are on: a way, an entrance, a barrier or an amenity. So the list is now of the nodes that do close a road without `barrier`: an entrance, that of a car park, a door, a bus trap, a ford, a pass, and a node with no other feature, whose tags can only mean the road. `barrier=no` is no barrier. A name, a width or a level is no feature, which our first version overlooked (WH3).

**Cost.** A restriction that is mapped only on a sign or a signal, and not on its way, leaves the road open.

**Tests.** Twelve cases of `OsmTagsTest.aWayHasAnArcForEachOpenDirectionAndPiece`.
