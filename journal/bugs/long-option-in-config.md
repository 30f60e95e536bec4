# The configuration file could not have `drop-retention-months`

> AD2

**Found by** an independent tester of the operator's tools.

**How it showed.** The node did not start: "line 2 is not like 'port = 7400'".

**Cause.** Names were limited to 20 characters, so that no secret is quoted as one.

**Fix.** The limit now only decides whether an unknown name is quoted.

**Cost.** None.

**Test.** `NodeOptionsTest.everyOptionCanBeInTheFile`.
