"""Ordinary faults after which writes or plans stop for longer than the promised 60 s."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cases import mended, open_bug
from cluster import Node, alike, formed, kill, members, places, start, until, unwritable


@mended("SL4b", r"0 partitions took no write")
def power_cut_with_one_compiler() -> str:
    """The next case, with the option that `depot up` gives to nodes that outnumber their cores."""
    return power_cut_on_few_cores("-XX:TieredStopAtLevel=1")


@open_bug("SL4", r"[1-9]\d* partitions took no write")
def power_cut_on_few_cores(jvm: str = "") -> str:
    """Eleven nodes on three cores restart while 32 writers wait. The 60 s count from when the last one serves.

    They need about that long, so this holds in some runs.
    """
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
    nodes = formed(alike(11, 32, jvm=f"-XX:MaxRAM=1g {jvm}"), catalog_size=5)
    for partition in range(32):
        nodes[0].save(partition, "first", places(100))
    kill(nodes)
    start(nodes)
    with ThreadPoolExecutor() as pool:
        serving = pool.submit(until, lambda: all(node.log().count("serves, from epoch") == 2 for node in nodes), 300)
        while not serving.done():
            unwritable(nodes, range(32), "second", 3)
    assert serving.result(), "some nodes never served"
    return f"{unwritable(nodes, range(32), 'second', 60)} partitions took no write"


@open_bug("CO1", r"5 partitions took no write")
def uneven_zones():
    """Five machines are in zones of 3, 1 and 1. After a power cut, one member of the catalog stays down."""
    nodes = formed([Node(number, "--partitions", 5, "--nodes", 5, "--zone", zone) for number, zone in enumerate("abcaa")])
    assert not unwritable(nodes, range(5), "first", 60)
    time.sleep(15)  # The partitions take the catalog as their witness.
    dead = members(nodes[0].settled()["catalog"])[0]
    rest = [node for node in nodes if node.id != dead]
    kill(nodes)
    start(rest)
    assert all(until(node.status) for node in rest)
    return f"{unwritable(rest, range(5), 'second', 100)} partitions took no write"
