# A planner got a data node's heap (OP14)

> OP14

**How it showed.** With `roles = ${env:ROLES}` in the configuration, a planner ran with 1.5 GiB and the serial collector. So did one with `--roles data --roles planner`.

**Cause.** The launcher read the line without expanding it, and only the first option.

**Fix.** It expands the variable and reads every `--roles`. What it cannot tell gets a planner's JVM. Beside that, `verify` and `generate` no longer set a first heap above a given `-Xmx`, which stopped the JVM.

**Cost.** None.

**Test.** `LauncherTest.aNodeGetsTheJvmOfItsRolesHoweverTheyAreGiven`, `ReleaseIT.aSmallHeapAndALocaleWithItsOwnDigitsAreAccepted`.
