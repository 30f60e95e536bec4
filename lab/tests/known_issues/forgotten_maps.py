"""A map from a history that the catalog has lost, after faults beyond the fault model."""
import zlib

from cases import mended
from cluster import Node, alike, depot, formed, kill, places, start, until
from two_faulty_disks import copy_disk, describe_plan, forget_a_newcomer, put_back


def standings(node: Node) -> str:
    return ", ".join(f"{member['id']} {member['standing']}" for member in node.status().get("nodes", []))


def saved_map(node: Node) -> bytes:
    """A large one is compressed, after a first byte."""
    saved = (node.dir / "map").read_bytes()
    return zlib.decompressobj(wbits=31).decompress(saved[1:]) if saved[1:3] == b"\x1f\x8b" else saved


def set_aside(node: Node) -> list[str]:
    return sorted(it.name.split(".")[0] for it in (node.dir / "groups").glob("*.differs"))


@mended("JB3", r"n0 active, n1 active, n2 active, n3 active; n3 keeps .*partition-0.*; a plan is refused for the loss")
def forgotten_drain() -> str:
    """The cluster goes on from disks that know neither the newcomer nor the drain of n1. Then the newcomer returns."""
    nodes = forget_a_newcomer("n1")
    put_back(nodes[1])
    start(nodes[:3])
    nodes[0].settled()
    assert standings(nodes[0]) == "n0 active, n1 active, n2 active"
    nodes[0].save(0, "third", places(10, 2))
    nodes[3].start()
    until(lambda: all(standings(node).count("active") == 4 for node in nodes) and "partition-0" in set_aside(nodes[3]), 90)
    seen = " or ".join(sorted({standings(node) for node in nodes}))
    return f"{seen}; n3 keeps {set_aside(nodes[3])}; {describe_plan(nodes[0], 30)}"


@mended("JB3-partition", r"n3 keeps .*partition-1.*; a plan is refused for the loss; then a complete plan has 20 of 20 drops")
def forgotten_partition() -> str:
    """With no backup store, three of four disks go back to before a partition was added. The fourth has a replica of it."""
    nodes = formed(alike(3, 1, "--repair-after", 3600))
    nodes[0].save(0, "first", places(10))
    for node in nodes:
        copy_disk(node)
    newcomer = Node(3, "--repair-after", 3600)
    newcomer.start()
    assert until(lambda: len(nodes[0].status().get("nodes", [])) == 4)
    depot("admin", "add-partitions", 1, "--url", newcomer.url)
    newcomer.save(1, "later", places(10, 1))
    assert until(lambda: b'"open":2' in saved_map(newcomer) and (newcomer.dir / "groups/partition-1").exists())
    kill([*nodes, newcomer])
    for node in nodes:
        put_back(node)
    start(nodes)
    nodes[0].settled()
    newcomer.start()
    until(lambda: "partition-1" in set_aside(newcomer) and "changes were lost" in str(nodes[0].status()), 90)
    before = describe_plan(nodes[0], 20)
    depot("admin", "accept-loss", "--accept-risk", "--url", nodes[0].url)
    newcomer.save(1, "later", places(10, 1))
    return f"n3 keeps {set_aside(newcomer)}; {before}; then {describe_plan(nodes[0], 20)}"
