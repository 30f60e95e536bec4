# Vans drove where OpenStreetMap says that they cannot

> RO6

**Found by.** An independent tester of roads.

**How it showed.** A motorway without `oneway` was driven backwards, and so were streets with `oneway:motor_vehicle` or `motorcar:backward`. Vans passed walls, chains and `access=psv`. A ferry of 10 minutes took 4.5.

**Cause.** GraphHopper's parser for cars knows few of these tags, and it keeps a ferry's speed, of at least 2 km/h, and not its time.

**Fix.** `VanAccessParser` decides each direction by the tag for the narrowest class of vehicle. As the wiki's page on barriers says, one with no stated default is closed. `FerryTimes` keeps each duration as a least time.

**Cost.** An extract with such tags gives another map than before, so keep the map that a plan was made on. GraphHopper still ignores a barrier on a junction, and turn restrictions are not read.

**Tests.** `OsmTagsTest`.
