"""A partition that release 0.3.0 left larger than `--split-at`, through a rolling upgrade."""
import itertools
import os

import numpy as np

from cases import mended
from cluster import DEPOT, WORK, Node, alike, batch, depot, formed, kill, places, square, until

ROWS, OLD_BATCHES = 5000, 20


def shards(node: Node) -> list[int]:
    return [shard["shard"] for shard in node.status()["partitions"][0].get("shards", [])]


@mended("SP1", r"at level 6 \[\]; at 7 \[0, 1, 2\]; old ids alike; new ones in \[1, 2\]; a plan has all but 2 drops")
def is_sealed_as_it_is() -> str:
    nodes = formed(alike(3, 1, launcher=os.environ["PREVIOUS"]))
    first = nodes[0]

    def save(name: str, rows: np.ndarray) -> dict[str, int]:
        first.save(0, name, rows)
        return dict(first.call("PUT", f"/v1/partitions/0/batches/{name}", batch(rows))[1])
    old = {f"old-{number}": places(ROWS, number) for number in range(OLD_BATCHES)} | {"old-address": np.array([[10.0, 10.0]])}
    answers, at_6 = {name: save(name, rows) for name, rows in old.items()}, []
    for node in nodes:
        at_6 += shards(first)
        kill([node])
        node.launcher, node.options = DEPOT, [*node.options, "--split-at=64kB"]
        node.start()
        node.settled()
        answers[node.id] = save(node.id, old.setdefault(node.id, places(1)))
    numbers = itertools.count()
    assert until(lambda: "shard" in save(f"probe-{next(numbers)}", places(1)))
    new = {save(f"new-{number}", places(1))["shard"] for number in range(20)}
    first.save(0, "new-address", [[10.0, 10.0]])
    same = "alike" if answers == {name: save(name, rows) for name, rows in old.items()} else "differ"
    first.insist("PUT", "/v1/partitions/0/erasures/e", square(10, 10))
    depot("purge", "--url", first.url)
    depot("plan", "-k", 5, "--seconds", 0, "--out", WORK / "plan", "--url", first.url)
    depot("verify", WORK / "plan", "--url", first.url)
    lacking = sum(map(len, old.values())) + next(numbers) + 21 - first.call("GET", "/v1/plans/latest")[1]["drops"]
    return f"at level 6 {at_6}; at 7 {shards(first)}; old ids {same}; new ones in {sorted(new)}; a plan has all but {lacking} drops"
