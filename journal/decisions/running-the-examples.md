# The example alerts and the unit, run for real

> One alert was false, and one was missing

Both had only been read. We ran three nodes from the release archive with the example configuration and TLS, each by the unit's `ExecStart`,
as an unprivileged user with no home, on a read-only root with a private `/tmp`. `systemd-analyze verify` passes. Systemd itself did not
supervise them, so `Restart=` and `LimitNOFILE=` are untried.

Prometheus 2.42 scraped them with the plan token, under `deploy/alerts.yml` with its waits cut to seconds.

| Done to the cluster | Fired |
|---|---|
| A node killed | `DepotNodeDown` |
| Another restarted meanwhile | `DepotNodeNotReady`, `DepotRequestsFailing` |
| The nightly plan due with no drops | `DepotNightlyPlanLate` |
| A disk of 400 MB, then filled | `DepotDiskFilling`, then `DepotReplicaFailed` |
| That, and a node killed; then all stopped | `DepotGroupWithoutLeader`, for 4 groups and then all 7 |
| Certificates of ten days | `DepotCertificateExpiring` |

The rules for lag, the heap, the CA and unfit TLS files evaluate, but were not provoked.

**What it found.** `DepotDiskFilling` fired on new nodes with 70 GB free, from a trend of a few seconds; it now needs six hours of history.
Nothing alerted on the worst state, a partition with no leader, unless clients happened to be failing; hence `depot_groups`.

**Left as it is.** A leader whose disk is nearly full refuses batches and keeps leading, although its peers have room. As a follower it
would spend the reserve that lets it go on serving plans. So its partitions wait for an operator, whom `DepotDiskFilling` has alerted.
