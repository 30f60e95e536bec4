# A node with a comma in its path never served (OP11)

> OP11

**How it showed.** It logged only "Ratis can't start catalog", and `up` went on waiting.

**Cause.** Ratis keeps the path in a property, which it splits at commas. It also expands `${...}` there.

**Fix.** `NodeSettings` refuses such a path with exit code 2, for `node` and `up`, before anything is created. The message about Ratis now has its cause.

**Cost.** None.

**Test.** `LocalClusterCommandsTest.aPathThatRatisWouldMisreadIsRefused`.
