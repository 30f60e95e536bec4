# A drain waited for ever once its node had been activated

> DR1

**Found by.** A reader of the code. A developer reproduced it on four processes.

**How it showed.** While `admin drain` waited, another operator activated the node. The cluster became healthy, and the command went on waiting.

**Cause.** It polled only for the node to hold nothing. By the same mistake, `admin remove` would remove an activated node that had yet to be given replicas.

**Fix.** A status that shows the node as active never counts as the end of a drain. After five of them from nodes that reach the catalog, the command says why and exits with 1. Fewer may come from an old map.

**Cost.** None.

**Tests.** `AdminCommandTest`, and the lab's case `DR1`.
