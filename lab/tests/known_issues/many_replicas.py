"""Nodes that hold more replicas than their memory or their cores suit."""
import os
import re

from cases import open_bug
from cluster import Node, alike, formed, kill, places, spawn, square, start, until
from sharding import answer, healthy, split

COLD = "-XX:MaxRAM=2g -XX:TieredStopAtLevel=1"


def with_one_planner(partitions: int, heap: str) -> list[Node]:
    roles = "data,catalog,planner", "data,catalog", "data,catalog"
    return formed([Node(number, "--partitions", partitions, "--nodes", 3, "--roles", it, jvm=f"{COLD} -Xmx{heap}") for number, it in enumerate(roles)])


@open_bug("LM3", r"the purge ran \['n0'\] out of heap")
def purge_of_many_shards() -> str:
    nodes = with_one_planner(1, "256m")
    asked = nodes[1]
    split(asked, 64)
    assert healthy(asked)
    for number in range(100):
        asked.save(0, f"b{number}", [[45, -110], *places(20, number)])
    assert until(lambda: asked.plan(k=5, seconds=0)[0] == 201)
    asked.insist("PUT", "/v1/partitions/0/erasures/e", square(45, -110))

    def out_of_heap() -> list[str]:
        return [node.id for node in nodes if "Java heap space" in node.log()]
    assert not out_of_heap()
    purge = spawn("purge", "--wait", 150, "--url", asked.url)
    until(lambda: purge.poll() is not None or out_of_heap(), 200)
    return f"the purge ran {out_of_heap()} out of heap"


@open_bug("LM5", "the split got 202, and 3 nodes ran out of direct memory")
def split_into_too_many_shards() -> str:
    nodes = with_one_planner(2, "128m")
    code = answer(nodes[1], "POST", "/v1/admin/partitions/0/split?leaves=128")[0]

    def exhausted() -> int:
        return sum("direct buffer memory" in node.log() for node in nodes)
    until(lambda: exhausted() == 3, 180)
    return f"the split got {code}, and {exhausted()} nodes ran out of direct memory"


@open_bug("LM2", "live nodes were reported for replacement")
def power_cut_of_uneven_machines() -> str:
    """Twelve nodes have 60 replicas each. After the cut, seven share three cores, and five the fourth."""
    nodes, allowed = formed(alike(12, 240, jvm=COLD), catalog_size=5), os.sched_getaffinity(0)
    kill(nodes)
    logged = [len(node.log()) for node in nodes]
    for node, core in zip(nodes, [0, 1, 2, 0, 1, 2, 2, 3, 3, 3, 3, 3]):
        os.sched_setaffinity(0, [sorted(allowed)[core]])
        node.jvm = "-XX:MaxRAM=2g"
        start([node])
    os.sched_setaffinity(0, allowed)

    def reported() -> bool:
        return any(re.search("stays silent.*asking for its replacement", node.log()[since:]) for node, since in zip(nodes, logged))
    until(lambda: reported() or nodes[0].status().get("state") == "healthy", 400)
    assert all(node.process.poll() is None for node in nodes), "a node has ended"
    return f"{'live' if reported() else 'no'} nodes were reported for replacement"
