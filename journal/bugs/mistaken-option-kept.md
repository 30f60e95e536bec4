# `up` kept a mistaken option (OP20)

> OP20

**How it showed.** After `depot up -- --bogus` had failed, every later `up` in that directory failed too, with or without the option.

**Cause.** `cluster.json` is written before the nodes start, and stayed.

**Fix.** If founding fails before any node has made its directory, `cluster.json` is deleted. The logs stay.

**Test.** `SurroundingsIT.aMistakenNodeOptionIsNotKeptForTheNextUp`.
