# A GeoJSON feature with a member `features` was skipped

Found in a review. It has no id.

**How it showed.** In a sequence of features, one that also had `"features": []` gave no drop, and no error.

**Cause.** The reader took any outermost object with that member for a collection.

**Fix.** An object that has it and a geometry is refused, unless its type says that it is a collection. So is a feature with no geometry, whose coordinates may be properties. RFC 7946 forbids that member in a feature, and the reader has streamed its elements by the time that it knows.

**Test.** `MisreadInputTest.aFeatureWithAListOfFeaturesIsNotTakenForAnEmptyCollection` and `norIsOneWhoseCoordinatesAreProperties`.
