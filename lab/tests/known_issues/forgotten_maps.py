"""A map from a history that the catalog has lost, after faults beyond the fault model."""
import shutil

from cases import mended, open_bug
from cluster import Node, kill, start, until
from two_faulty_disks import forget_a_newcomer, put_back


def standings(node: Node) -> str:
    return ", ".join(f"{member['id']} {member['standing']}" for member in node.status().get("nodes", []))


def spread_a_forgotten_drain() -> list[Node]:
    """The cluster goes on from disks that know neither the newcomer nor the drain of n1. Then the newcomer returns."""
    nodes = forget_a_newcomer("n1")
    put_back(nodes[1])
    start(nodes[:3])
    nodes[0].settled()
    assert standings(nodes[0]) == "n0 active, n1 active, n2 active"
    nodes[3].start()
    until(lambda: "draining" in standings(nodes[0]), 60)
    return nodes


@open_bug("JB3", "n0 active, n1 draining, n2 active, n3 active")
def forgotten_drain() -> str:
    return standings(spread_a_forgotten_drain()[0])


@mended("JB3-remedy", "n0 active, n1 active, n2 active, n3 active")
def maps_are_deleted() -> str:
    """All nodes stop. The newcomer is emptied, and the others lose only their copies of the map."""
    nodes = spread_a_forgotten_drain()
    kill(nodes)
    shutil.rmtree(nodes[3].dir)
    for node in nodes[:3]:
        (node.dir / "map").unlink()
    start(nodes)
    until(lambda: standings(nodes[0]).count("active") == 4 and nodes[0].status()["catalog"]["state"] == "healthy")
    return standings(nodes[0])
