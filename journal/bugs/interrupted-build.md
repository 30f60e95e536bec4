# Ctrl-C during a build broke `./depot` for good (OP5)

> OP5

**How it showed.** Every later command said "Invalid or corrupt jarfile".

**Cause.** The jar that was cut short was newer than its classes, so Maven kept it. The stamp was also set after the build, which hid a source that was saved during it.

**Fix.** A build [deletes the jars](rebuild-under-nodes.md) and the stamps, and the classes too if the last one did not end. The stamp has the time at which the build began.

**Cost.** None.

**Test.** `LauncherTest.anInterruptedBuildIsDoneAgain`, `LauncherTest.aSourceThatIsSavedDuringABuildIsBuiltNext`.
