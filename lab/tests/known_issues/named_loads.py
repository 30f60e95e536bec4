"""Loads that release 0.3.0 saved under a hash, through a rolling upgrade."""
import os
import sys

from cases import mended
from cluster import DEPOT, ROOT, WORK, Node, alike, depot, formed, kill, places, spawn, until

ROWS = 50


def ingest(node: Node, name: str, partition: int, *options: object, launcher: object = DEPOT) -> int:
    return spawn("ingest", WORK / name, "--partition", partition, *options, "--url", node.url, launcher=launcher).wait()


def status_in_python(node: Node) -> object:
    sys.path.insert(0, str(ROOT / "python/src"))
    from depot import Cluster, DepotError

    try:
        return Cluster(node.url).ingest(places(ROWS, 1).astype("float32"), 0)
    except DepotError as refusal:
        return refusal.status


def upgrade(node: Node) -> None:
    kill([node])
    node.launcher = DEPOT
    node.start()
    node.settled()


def saved(node: Node) -> list[int]:
    assert until(lambda: node.call("GET", "/v1/loads")[0] == 200)
    return sorted(load["savedRows"] for load in node.call("GET", "/v1/loads")[1]["loads"])


@mended("K7", r"on 0.3.0 \[1, 409\]; at level 6 \[1, 1, 1, 0, 1, 0, 1\] and 409; at 7 \[1, 1, 0\]; replayed alike; saved \[0, 50, 50, 50, 50\]")
def through_an_upgrade() -> str:
    previous = os.environ["PREVIOUS"]
    for name, rows in {"a": places(ROWS, 1), "floats": places(ROWS, 1).astype("float32"), "b": places(ROWS, 2)}.items():
        (WORK / name).write_text("lat,lon\n" + "".join(f"{float(lat)},{float(lon)}\n" for lat, lon in rows))
    nodes = alike(3, 2, launcher=previous)
    formed(nodes)
    first = nodes[0]
    # The log then has an opening that was refused for its fingerprints.
    assert [ingest(first, name, 0, launcher=previous) for name in ("a", "b")] == [0, 0]
    old_id = next(iter(first.call("GET", "/v1/loads")[1]["loads"]))["id"]
    refused = {"rows": 1, "sha256": "e" * 64, "fingerprints": [old_id]}
    assert first.call("PUT", "/v1/partitions/0/loads/" + "d" * 32, refused)[0] == 409
    before = saved(first)

    on_old_nodes = [ingest(first, "floats", 0), status_in_python(first)]
    upgrade(first)
    late = "--load=late", "--date=2026-01-01", "--period=2026-01-02..2026-01-02", "--late"
    sends = [("a", 0), ("floats", 0), ("a", 1), ("a", 1, "--load=a"), ("b", 1), ("b", 1, "--load=b"), ("b", 1, *late)]
    at_6 = [ingest(first, *it) for it in sends]
    status = first.call("PUT", "/v1/partitions/0/loads/unnamed", {"rows": 1, "sha256": "e" * 64})[0]
    assert first.status()["formatLevel"] == 6

    for node in nodes[1:]:
        upgrade(node)
    assert until(lambda: first.status().get("formatLevel", 0) > 6)
    replayed = "alike" if saved(first) == before + [ROWS, ROWS] else saved(first)
    at_7 = [ingest(first, *it) for it in (("a", 0), ("floats", 0), ("b", 1, *late))]
    depot("retract", WORK / "a", "--partition", 0, "--url", first.url)
    return f"on 0.3.0 {on_old_nodes}; at level 6 {at_6} and {status}; at 7 {at_7}; replayed {replayed}; saved {saved(first)}"
