# A planner's log named drops

> TO2

TO2, and a part of TO4. Found by a tester of the operator's tools.

**How it showed.** A nightly question was refused because one drop was too far from every candidate. The drop was erased, and a purge exited 0, but each planner's log still named it.
The logs also had the fixed depots and starting sites of small questions, which may stand on drops.

**Cause.** The scheduler logged a refusal without [taking the drop out](refusal-names-drop.md). The text of a `Question` listed up to 32 points of each kind.

**Fix.** The scheduler takes the drop out, and a question's text only counts its sites. We read the log statements of the planner, the archive, the store and the HTTP server, and every message that formats a point, and found no other.

**Cost.** A log no longer shows a question's sites; its plan does. Lines that an earlier release wrote stay wherever stderr was sent, so delete those logs after a purge.

**Test.** `NoDropsInLogsTest`.
