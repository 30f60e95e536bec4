# `up` ignored new options, a secret among them (OP9)

> OP9

**How it showed.** `up --dir D -- --secret-file S` on an existing cluster exited 0, and the cluster took batches with no token.

**Cause.** `LocalClusterSpec.grow` never read the options.

**Fix.** It refuses options that the cluster was not founded with, and `--single-copy` likewise, and says how to change them.

**Cost.** None.

**Test.** `LocalClusterCommandsTest.newOptionsForAnExistingClusterAreRefused`.
