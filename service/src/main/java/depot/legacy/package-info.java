/// What only data from before format level 6 needs. [OldLevels] has the rules by which a cluster of
/// such a level starts and is raised, and [Level4Subject] finds the series of plans that it stored.
/// `LayersTest` lists the callers, and no code elsewhere tells those levels apart.
package depot.legacy;
