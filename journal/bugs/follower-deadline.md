# Each node gave a request a deadline of its own (RQ4, PC8, RQ6, KL17)

> RQ4, PC8, RQ6, KL17

**How it showed.** A question of 3 s was planned when somebody asked about it 25 s later. A refusal came 14 s late, which explains the one in KL17. A node whose clock was ahead
refused other people's requests.

**Cause.** A node that began to follow a request subtracted another node's time of day from its own, and clamped the result to the question's seconds plus one.

**Fix.** The note has the moment of asking on the monotonic clock of the catalog's leader. Every node reads that clock every two seconds, so `LeaderClocks` can tell the age even
after the leader has died. A node that has never heard that leader asks the planners. If none has the request, nothing has measured its age, and it is refused. An overdue request
is closed, and never placed.

The chain's own clock would not do: it stands still while the cluster is down.

**Cost.** One small call from each node every two seconds, and one for each asynchronous question. A request does not survive a restart of the whole cluster. Notes have a new
optional field; one of an earlier release falls back on the time of day, if no planner has the request.

**Tests.** `AsynchronousDeadlineTest`, `LeaderClocksTest`.
