# The map overwrote an address that it had just been given

> MW12

**Found by** twenty runs of a new test on busy cores, two of which failed.

**How it showed.** The page was sent to another plan, and never asked for it.

**Cause.** A browser tells of a new address in a later task. If the page wrote its own meanwhile, as it does when the map stops moving, the handler read that one.

**Fix.** The handler reads the address that the event names.

**Test.** `MapStateIT.aLateReplyDoesNotReplaceThePlanOfTheAddress` now forces that order.
