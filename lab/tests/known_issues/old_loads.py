"""Files that release 0.2.0 saved, sent again in other ways after the upgrade. It needs pandas."""
import contextlib
import os
import sys

from cases import mended
from cluster import ROOT, WORK, Node, depot, kill, places, spawn, until

ROWS = 400
# A column's usual value, that of every fortieth row, and the options that 0.2.0 was given.
READINGS = {
    "plain": ("a", "b", []),
    "weights": ("2.5", "0", ["--weight-column=on"]),
    "counts": ("2", "0", ["--count-column=on"]),
    "dates": ("2026-12-05", "1900-01-01", ["--date-column=on"]),
    "period": ("2026-12-05", "2026-11-30", ["--date-column=on", "--period=2026-12-01..2026-12-31"]),
    "bars": ("05|12|26", "45|12|26", ["--date-column=on", "--date-format=dd|MM|yy"]),
    "american": ("12/5/2026 3:07 PM", "25/12/2026 3:07 PM", ["--date-column=on", "--date-format=M/d/yyyy h:mm a"]),
    "names": ("5 Dec 2026", "unknown", ["--date-column=on", "--date-format=d MMM yyyy"]),
}


@mended("TG4", r"counted twice: \[\]")
def sent_again() -> str:
    sys.path.insert(0, str(ROOT / "python/src"))
    import pandas as pd
    from depot import Cluster, DepotError

    cases = [(name, decimals) for name in READINGS for decimals in (6, 15)]
    options = "--partitions", len(cases), "--single-copy"
    old = Node(0, *options, seed_count=1, launcher=os.environ["OLD"])
    old.start()
    old.insist("GET", "/readyz")
    for partition, (name, decimals) in enumerate(cases):
        usual, odd, reading = READINGS[name]
        frame = pd.DataFrame(places(ROWS, partition).round(decimals), columns=["lat", "lon"])
        frame.assign(on=[odd if row % 40 == 39 else usual for row in range(ROWS)]).to_csv(WORK / f"{partition}.csv", index=False)
        depot("ingest", WORK / f"{partition}.csv", "--partition", partition, *reading, "--rejects", WORK / "bad.csv",
              "--max-rejects=5%", "--url", old.url, launcher=os.environ["OLD"])
    kill([old])
    node = Node(0, *options, seed_count=1)
    node.start()
    assert until(lambda: node.status().get("formatLevel", 0) > 5)
    cluster, twice = Cluster(node.url), []
    for partition, (name, decimals) in enumerate(cases):
        with contextlib.suppress(DepotError):
            cluster.ingest(pd.read_csv(WORK / f"{partition}.csv"), partition)
        spawn("ingest", WORK / f"{partition}.csv", "--partition", partition, "--url", node.url).wait()
        if len(node.call("GET", f"/v1/loads?partition={partition}")[1]["loads"]) > 1:
            twice.append(f"{name} to {decimals} decimals")
        assert cluster.ingest(places(ROWS, 100 + partition), partition, "next") == ROWS
    return f"counted twice: {twice}"
