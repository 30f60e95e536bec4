# `up` from another directory read other files (TL5)

> TL5

Suspected by a tester of the operator's tools, and then shown on a real process.

**How it showed.** A cluster was founded with `-- --allowed-area box.geojson`. After `down`, an `up` from another directory read that directory's `box.geojson`, and the node saved a drop that it had refused before.

**Cause.** `cluster.json` had the options as they were typed, and a node runs in the directory of whoever starts it.

**Fix.** `up` saves the files that options name as absolute paths. It cannot know where an earlier release's paths were meant, so it leaves those, and it does not edit a `--config` file.

**Cost.** A cluster whose option files are moved needs its `cluster.json` edited.

**Test.** `LocalClusterCommandsTest.theFilesThatOptionsNameDoNotDependOnWhereALaterUpRuns`.
