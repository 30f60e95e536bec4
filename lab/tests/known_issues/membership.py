"""Foundings, restarts, drains and cut links, after which nothing should wait for ever."""
import itertools
import os
import subprocess
import time

from cases import mended, open_bug
from cluster import RECOVERY_SECONDS, WORK, Node, alike, depot, formed, kill, members, spawn, until, unwritable


def require_own_network() -> None:
    assert os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net"), "start this through ./run"


def cut(callers: list[Node], callee: Node) -> None:
    """A caller's sockets are known by its group id."""
    require_own_network()
    rules = "".join(f"meta skgid {caller.group} tcp dport {{ {callee.port}, {callee.port + 1} }} drop\n" for caller in callers)
    table = "table inet cuts {\nchain out {\ntype filter hook output priority 0;\n" + rules + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def five_with_cuttable_links(partitions: int) -> tuple[list[Node], dict]:
    require_own_network()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    nodes = alike(5, partitions)
    for number, node in enumerate(nodes):
        node.group = 40000 + number
    formed(nodes, catalog_size=5)
    assert not unwritable(nodes, range(partitions), "first", 60)
    assert until(lambda: nodes[0].plan(k=3, seconds=0)[0] == 201)
    time.sleep(5)
    return nodes, nodes[0].settled(catalog_size=5)


def first_plan(nodes: list[Node], end: float, **options: bool) -> str:
    """Asks the nodes in turn, while they refuse with a 503."""
    for node in itertools.cycle(nodes):
        code, plan = node.plan(k=3, seconds=0, **options)
        if time.monotonic() > end:
            break
        if code != 503:
            return f"a {'complete' if plan['complete'] else 'partial'} plan has {plan['drops']} drops" if code == 201 else f"a plan got {code}"
    return "no plan came in time"


@mended("CO2", "0 partitions took no write; a complete plan has 110 drops", "--net")
def one_cut_link() -> str:
    """The link is cut between a partition's leader and its follower that leads the catalog."""
    nodes, status = five_with_cuttable_links(10)
    by_id = {node.id: node for node in nodes}
    follower = by_id[status["catalog"]["leader"]]
    group = next(group for group in status["partitions"] if follower.id in members(group) and group["leader"] != follower.id)
    leader = by_id[group["leader"]]
    cut([leader], follower)
    cut([follower], leader)
    end = time.monotonic() + RECOVERY_SECONDS
    return f"{unwritable(nodes, [group['partition']], 'second', RECOVERY_SECONDS)} partitions took no write; {first_plan(nodes, end)}"


@mended("TC3", "a complete plan has 50 drops", "--net")
def leader_takes_no_calls() -> str:
    """No node can call the catalog's leader, whose own calls work."""
    nodes, status = five_with_cuttable_links(5)
    leader = next(node for node in nodes if node.id == status["catalog"]["leader"])
    others = [node for node in nodes if node is not leader]
    cut(others, leader)
    return first_plan(others, time.monotonic() + RECOVERY_SECONDS, allowPartial=True)


def restart_beside_a_death(zone: str, seconds: float) -> str:
    """Five machines are in zones of 3, 1 and 1. The catalog's member in one zone dies, and another member restarts 5 s later."""
    zones = "abcaa"
    nodes = formed([Node(number, "--partitions", 5, "--nodes", 5, "--zone", zones[number]) for number in range(5)])
    assert not unwritable(nodes, range(5), "first", 60)
    time.sleep(15)  # The partitions take the catalog as their witness.
    catalog = members(nodes[0].settled()["catalog"])
    dead = next(node for node, its_zone in zip(nodes, zones, strict=True) if its_zone == zone and node.id in catalog)
    kill([dead])
    time.sleep(5)
    kill([nodes[2]])
    nodes[2].start()
    end = time.monotonic() + seconds
    assert until(nodes[2].status)
    return f"{unwritable([node for node in nodes if node is not dead], range(5), 'second', end - time.monotonic())} partitions took no write"


@mended("CO1a", "0 partitions took no write")
def restart_beside_a_death_in_the_large_zone() -> str:
    return restart_beside_a_death("a", RECOVERY_SECONDS)


@open_bug("CO1b", "5 partitions took no write")
def restart_beside_a_death_in_a_small_zone() -> str:
    return restart_beside_a_death("b", 100)


@mended("DR1", "the drain exited with 1")
def drain_that_is_called_off() -> str:
    """A dead node keeps a drain from finishing, and another operator activates the drained one."""
    nodes = formed(alike(4, 4, "--repair-after", 3600))
    kill(nodes[3:])
    drain = spawn("admin", "drain", "n1", "--url", nodes[0].url, log="drain")
    assert until(lambda: "the drain goes on" in (WORK / "drain.log").read_text())
    depot("admin", "activate", "n1", "--url", nodes[0].url)
    nodes[3].start()
    nodes[0].settled()
    return f"the drain exited with {drain.returncode}" if until(lambda: drain.poll() is not None, 60) else "the drain still waits"
