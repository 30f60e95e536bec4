"""Losses beyond the fault model, which should at least be noticed."""
import os
import shutil
import signal
import time

from cases import as_stated, mended, open_bug
from cluster import Node, alike, depot, formed, kill, members, places, start, until, unwritable

LOSS_IS_NOTICED = "a plan is refused for the loss"


def copy_disk(node: Node) -> None:
    node.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, node.process.pid, os.WSTOPPED | os.WNOWAIT)  # Every thread has stopped.
    shutil.copytree(node.dir, node.dir.with_suffix(".copy"))
    node.process.send_signal(signal.SIGCONT)


def put_back(node: Node) -> None:
    shutil.rmtree(node.dir)
    node.dir.with_suffix(".copy").rename(node.dir)


def describe_plan(node: Node, saved: int) -> str:
    def ask() -> str:
        code, plan = node.plan(k=3, seconds=0)
        if code == 201:
            return f"a complete plan has {plan['drops']} of {saved} drops"
        return LOSS_IS_NOTICED if "saved changes were lost" in str(plan) else ""
    return until(ask) or "there is no plan"


def stop_for_long(node: Node) -> None:
    """Longer than the 30 s after which release 0.3.0 would commit with neither it nor the catalog."""
    kill([node])
    time.sleep(35)


@mended("TF3b", "the batch waited; a complete plan has 20 of 20 drops")
def beside_an_absent_replica_and_no_catalog() -> str:
    """Two replicas get a batch while every other machine is down, and die at once. One disk is emptied, and the other put back."""
    nodes = formed(alike(5, 1, "--repair-after", 3600), catalog_size=5)
    holders = members(nodes[0].settled(catalog_size=5)["partitions"][0])
    emptied, old, absent = (node for node in nodes if node.id in holders)
    others = [node for node in nodes if node.id not in holders]
    stop_for_long(absent)
    others[0].save(0, "first", places(10))
    kill(others)
    copy_disk(old)
    waited = unwritable([emptied, old], [0], "second", 20)
    kill([emptied, old])
    shutil.rmtree(emptied.dir)
    put_back(old)
    start(nodes)
    until(lambda: others[0].status().get("catalog", {}).get("leader"))
    others[0].save(0, "third", places(10, 3))
    return f"the batch {'waited' if waited else 'was saved'}; {describe_plan(others[0], 20 if waited else 30)}"


@mended("TF3", LOSS_IS_NOTICED)
def beside_an_absent_replica() -> str:
    """Two replicas save a batch beside an absent one, and die at once. One disk is emptied, and the other put back."""
    nodes = formed(alike(5, 1, "--repair-after", 3600), catalog_size=5)
    holders = members(nodes[0].settled(catalog_size=5)["partitions"][0])
    emptied, old, absent = (node for node in nodes if node.id in holders)
    other = next(node for node in nodes if node.id not in holders)
    other.save(0, "first", places(10))
    stop_for_long(absent)
    other.save(0, "second", places(10, 1))
    copy_disk(old)
    other.save(0, "third", places(10, 2))
    kill([emptied, old])
    shutil.rmtree(emptied.dir)
    put_back(old)
    start([emptied, old, absent])
    other.save(0, "fourth", places(10, 3))
    return describe_plan(other, 40)


@open_bug("KL1a", "a complete plan has 20 of 30 drops")
def while_the_third_replica_stays_down() -> str:
    """Three replicas save a batch, and die at once. One disk is emptied, one is put back, and the third stays down."""
    nodes = formed(alike(5, 1, "--repair-after", 3600), catalog_size=5)
    holders = members(nodes[0].settled(catalog_size=5)["partitions"][0])
    emptied, old, absent = (node for node in nodes if node.id in holders)
    other = next(node for node in nodes if node.id not in holders)
    other.save(0, "first", places(10))
    copy_disk(old)
    other.settled(catalog_size=5)
    other.save(0, "second", places(10, 1))
    kill([emptied, old, absent])
    shutil.rmtree(emptied.dir)
    put_back(old)
    start([emptied, old])
    return "the partition waits" if unwritable([other], [0], "third", 60) else describe_plan(other, 30)


def forget_a_newcomer(leaver: str) -> list[Node]:
    """While n2 is down, n3 joins a cluster of three, replaces a member, and helps to save a batch. All stop, and n0 is put back.

    If the catalog drops a silent n2 first, it must keep n1. So where n1 leaves, n2 runs and is put back, which gives the same disks.
    """
    nodes = formed(alike(3, 1, "--repair-after", 3600))
    first = nodes[0]
    first.save(0, "first", places(10))
    running = nodes[:2] if leaver == "n2" else nodes
    kill(nodes[len(running):])
    for node in running:
        copy_disk(node)
    newcomer = Node(3, "--repair-after", 3600)
    newcomer.start()
    assert until(lambda: len(first.status().get("nodes", [])) == 4)
    first.insist("POST", f"/v1/admin/nodes/{leaver}/drain")
    assert until(lambda: (status := first.status()) and leaver not in members(status["catalog"]) + members(status["partitions"][0]))
    first.save(0, "second", places(10, 1))
    kill([*nodes, newcomer])
    for node in (first, *running[2:]):
        put_back(node)
    return [*nodes, newcomer]


def go_on_with_the_replaced_member() -> tuple[Node, Node]:
    old, replaced, behind, newcomer = forget_a_newcomer("n1")
    put_back(replaced)
    start([old, replaced, behind])
    return old, newcomer


def go_on_beside_a_lost_member() -> tuple[Node, Node]:
    old, lost, behind, newcomer = forget_a_newcomer("n2")
    start([old, behind])
    assert all(until(node.status) for node in (old, behind))
    depot("admin", "lost", lost.id, "--accept-risk", "--url", old.url)
    return old, newcomer


def after_the_return(old: Node, newcomer: Node) -> str:
    old.save(0, "third", places(10, 2))
    newcomer.start()
    until(lambda: old.status().get("missing"), 60)
    return describe_plan(old, 30)


@as_stated("KL1", "a complete plan has 10 of 20 drops")
def replaced_member_on_an_old_disk() -> str:
    return describe_plan(go_on_with_the_replaced_member()[0], 20)


@as_stated("KL1b", "a complete plan has 10 of 20 drops")
def lost_member_beside_an_old_disk() -> str:
    return describe_plan(go_on_beside_a_lost_member()[0], 20)


@mended("KL1-return", LOSS_IS_NOTICED)
def newcomer_returns_to_the_replaced_member() -> str:
    return after_the_return(*go_on_with_the_replaced_member())


@mended("KL1b-return", LOSS_IS_NOTICED)
def newcomer_returns_beside_a_lost_member() -> str:
    return after_the_return(*go_on_beside_a_lost_member())
