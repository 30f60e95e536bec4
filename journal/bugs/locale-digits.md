# `up` failed under a locale with its own digits (OP15)

> OP15

**How it showed.** Under `ar_EG` a node was named `node-٠٠`, and refused.

**Cause.** Numbers were formatted in the default locale.

**Fix.** `Main` sets the root locale, and a node's name uses it in any case.

**Cost.** None.

**Test.** `LocalClusterCommandsTest.theNodesNamesDoNotDependOnTheLocale`.
