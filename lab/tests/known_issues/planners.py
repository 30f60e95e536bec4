"""Planners that cannot call the other nodes, and plans for which a disk or a heap has no room."""
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from cases import mended, open_bug
from cluster import Node, alike, formed, kill, places, until
from heaps import out_of_heap
from membership import cut, require_own_network
from tight_disks import on_small_disks


def planner_that_calls_nobody() -> Node:
    """It has no replica, and its calls to the three data nodes are dropped."""
    require_own_network()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    data = [Node(number, "--partitions", 2, "--roles", "data,catalog") for number in range(3)]
    planner = Node(3, "--partitions", 2, "--roles", "planner")
    for number, node in enumerate([*data, planner]):
        node.group = 40000 + number
    formed([*data, planner])
    data[0].save(0, "first", places(10))
    assert until(lambda: planner.plan(k=3, seconds=0)[0] == 201)
    for node in data:
        cut([planner], node)
    return planner


def refusal_of(planner: Node) -> str:
    """Another node calls it at least every 12 s, and the question waits longer than that."""
    code, refusal = planner.plan(k=3, seconds=20)
    return f"{code} with missing {refusal.get('missing')}: {refusal.get('detail', '').split('.')[0]}"


@mended("K21a", r"503 with missing \[\]: planner n3 cannot reach partitions .*", "--net")
def still_called() -> str:
    return refusal_of(planner_that_calls_nobody())


@open_bug("K21", r"503 with missing \[0, 1\]: partitions \[0, 1\] are unavailable", "--net")
def cut_both_ways() -> str:
    """Only the client reaches it. A rule by the callers' groups would let through what their closed sockets send again."""
    planner = planner_that_calls_nobody()
    for rule in (f"meta skgid {os.getgid()} accept", "drop"):
        subprocess.run(["nft", f"add rule inet cuts out tcp dport {planner.port} {rule}"], check=True)
    return refusal_of(planner)


@mended("JB2", "a plan got 503 and left half of each reserve, and 201 once there was room", "--mount")
def plans_on_full_disks() -> str:
    """Each disk has 2 MB more than half of its reserve, and named plans of 20,000 sites never expire."""
    nodes = formed(on_small_disks(alike(3, 1), 400))
    first = nodes[0]
    first.save(0, "first", places(60_000))
    for node in nodes:
        disk = shutil.disk_usage(node.dir)
        with open(node.dir / "other-data", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, disk.free - disk.total // 20 - 2_000_000)

    def ask() -> tuple[int, dict]:
        return first.plan(k=20_000, seconds=30, factor=2.1, name="kept")
    code, body = ask()
    for _ in range(8):
        if "too few machines could save it" not in str(body):
            code, body = ask()
    spared = all(disk.free > disk.total / 20 - 1e6 for disk in (shutil.disk_usage(node.dir) for node in nodes))
    for node in nodes:
        (node.dir / "other-data").unlink()
    return f"a plan got {code} and {'left' if spared else 'took'} half of each reserve, and {ask()[0]} once there was room"


def read_a_large_plan(sites: int, heap: str, readers: int) -> str:
    """A node is started again with that heap, and its readers each ask twice for the plan's sites."""
    node = formed(alike(3, 1, jvm="-Xmx1g"))[0]
    node.save(0, "drops", places(150_000).round(6))
    assert until(lambda: node.plan(k=sites, seconds=60, factor=2.1)[0] == 201)
    kill([node])
    node.jvm = f"-Xmx{heap}"
    node.start()
    node.insist("GET", "/readyz")
    with ThreadPoolExecutor(readers) as pool:
        codes = list(pool.map(lambda _: node.call("GET", "/v1/plans/latest/sites.geojson")[0], range(2 * readers)))
    return f"{out_of_heap([node])} nodes ran out of heap, and {'some' if 200 in codes else 'no'} reads were answered"


@mended("LI6a", "0 nodes ran out of heap, and some reads were answered")
def many_readers() -> str:
    return read_a_large_plan(40_000, "256m", 32)


@open_bug("LI6b", "1 nodes ran out of heap, and no reads were answered")
def one_reply_larger_than_the_heap() -> str:
    return read_a_large_plan(100_000, "128m", 1)
