"""Starts, drains and cut links on five machines."""
import shutil
import signal

from cluster import WORK, alike, formed, kill, members, places, start, until


def two_faulty_disks_beside_an_omitted_replica() -> str:
    """Two replicas save a batch beside an omitted one, and die at once. One disk is emptied, and the other put back."""
    nodes = formed(alike(5, 1, "--repair-after", 3600), catalog_size=5)
    holders = members(nodes[0].settled(catalog_size=5)["partitions"][0])
    emptied, old, omitted = (node for node in nodes if node.id in holders)
    other = next(node for node in nodes if node.id not in holders)
    other.save(0, "first", places(10))
    kill([omitted])
    assert until(lambda: f"it omits {omitted.id}" in str(other.status()))
    other.save(0, "second", places(10, 1))
    old.process.send_signal(signal.SIGSTOP)
    shutil.copytree(old.dir, WORK / "copy")
    old.process.send_signal(signal.SIGCONT)
    other.save(0, "third", places(10, 2))
    kill([emptied, old])
    for node in emptied, old:
        shutil.rmtree(node.dir)
    (WORK / "copy").rename(old.dir)
    start([emptied, old, omitted])
    other.save(0, "fourth", places(10, 3))
    code, plan = until(lambda: (reply := other.plan(k=3, seconds=0))[0] and reply)
    return f"a complete plan has {plan['drops']} of 40 drops" if code == 201 else f"a plan got {code}: {plan}"
