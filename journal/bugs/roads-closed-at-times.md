# A road that is closed at some times was open

> WL4, WH2, WJ3

**Found by.** An independent tester of the clients.

**How it showed.** A trip took 120 s over `motor_vehicle:conditional=no @ (Nov-May)`, where the way round takes 840 s.

**Cause.** Every conditional tag was removed, so that an hour of access would not open a closed road. That removed the closing ones too.

**Fix.** A restriction at recurring hours, days or seasons holds always: on a road, in one direction, as a one-way rule, or on a gate or its lock. One that names a year, the weather, or a vehicle's weight or size is ignored, so a map does not depend on the day of its import.
Our first version overlooked exceptions, as a tester of it found (WH2). A later rule, or one for a narrower class, lifts a restriction if it has the same condition or is for deliveries; and every part of an `AND` must be a time. A year or a weight before the first semicolon governs the rest (WJ3).

**Cost.** A street that is closed one morning a week is never driven. Of the extracts of Andorra, Malta and Prince Edward Island, only the last gives another map.

**Tests.** Twenty-three cases of `OsmTagsTest.aWayHasAnArcForEachOpenDirectionAndPiece`.
