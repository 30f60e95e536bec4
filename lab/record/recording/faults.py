"""The faults, one at a time, and all within the fault model.

Each function does its harm to `nodes[0]`, and maybe to others, and ends it after about `span` seconds. It returns the nodes that it stopped."""
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from functools import partial
from random import Random
from typing import Any

from nodes import REFUSING, ROOMY

from .changes import draw_batch, draw_rows, settle
from .session import Session

Nodes = list[Any]


def start(nodes: Iterable[Any]) -> None:
    for node in nodes:
        node.start()


def power_cut(session: Session, r: Random, nodes: Nodes, span: float, count: int = 1, meanwhile: Callable[[], None] | None = None) -> Nodes:
    """Slow syncs come first, so that some writes are unsynced."""
    victims = nodes[:count]
    for node in victims:
        node.delay_syncs(r.choice([0, 0.15]))
    time.sleep(0.5)
    session.cluster.power_off(victims, r)
    time.sleep(min(span, 1) if len(victims) > 3 else span)
    if meanwhile:
        meanwhile()
    start(victims)
    return victims


def long_outage(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    return power_cut(session, r, nodes, session.options.repair_after + 6)


def zone_outage(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    zone = [node for node in nodes if node.zone == nodes[0].zone]
    return power_cut(session, r, zone, 2 * span, len(zone))


def late_return(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    """All lose power, and one comes back long after the others."""
    session.cluster.power_off(nodes, r)
    start(nodes[1:])
    time.sleep(15)
    start(nodes[:1])
    return nodes


def restart(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    nodes[0].kill(signal.SIGTERM)
    nodes[0].start()
    return nodes[:1]


def pause(session: Session, r: Random, nodes: Nodes, span: float, count: int = 1, long: bool = False) -> Nodes:
    for node in nodes[:count]:
        node.pause()
    time.sleep(session.options.repair_after + 8 if long else span)
    for node in nodes[:count]:
        node.resume()
    return nodes[:count]


def cut(session: Session, r: Random, nodes: Nodes, span: float, near: int = 1, far: int | None = None, one_way: bool = False) -> Nodes:
    """Holds the bytes between two sides, which arrive when the cut ends."""
    directions = [[(a, b) for a in nodes[:near] for b in nodes[near:][:far]], [(b, a) for a in nodes[:near] for b in nodes[near:][:far]]]
    pairs = r.choice(directions) if one_way else directions[0] + directions[1]
    for links in session.cluster.links:
        links.hold(*pairs)
    time.sleep(span + 1)
    for links in session.cluster.links:
        links.release(*pairs)
    return []


def slow_disk(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    nodes[0].delay_syncs(0.7)
    time.sleep(span + 2)
    nodes[0].delay_syncs(0)
    return []


def full_disk(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    nodes[0].set_disk(REFUSING)
    time.sleep(span + 2)
    nodes[0].set_disk(ROOMY)
    return []


def spoil_disk(session: Session, r: Random, nodes: Nodes, span: float, how: str, count: int = 1) -> Nodes:
    """One disk comes back from a power cut `empty`, `old` or `flipped`. The model allows one at a time, and a flipped bit may go unnoticed for long."""
    nodes = sorted(nodes, key=lambda node: node is not session.flipped)
    victim, copy = nodes[0], session.options.dir / "old-disk"
    if how == "old":
        victim.pause()
        time.sleep(0.2)
        shutil.rmtree(copy, ignore_errors=True)
        subprocess.run(["cp", "-a", victim.dir, copy], check=True)
        victim.resume()
        time.sleep(3 + span)
    if not session.becomes_healthy(30):
        return pause(session, r, nodes, span)

    def spoil() -> None:
        if how == "flipped":
            files = [file for file in sorted(victim.dir.rglob("*")) if file.is_file() and file.stat().st_size > 500]
            for file in r.sample(files, min(6, len(files))):
                data = bytearray(file.read_bytes())
                data[r.randrange(max(1, len(data.rstrip(b"\0"))))] ^= 16
                file.write_bytes(data)
            session.flipped = victim
            return
        shutil.rmtree(victim.dir)
        if how == "old":
            copy.rename(victim.dir)
        else:
            session.flipped = None
    return power_cut(session, r, nodes, span, count, spoil)


def activate(session: Session, node: Any) -> None:
    session.insist(lambda: session.send({"kind": "admin"}, "POST", f"/v1/admin/nodes/{node.id}/activate"))


def drain(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    session.send({"kind": "admin"}, "POST", f"/v1/admin/nodes/{nodes[0].id}/drain")
    time.sleep(span)
    activate(session, nodes[0])
    return []


def declare_lost(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    if session.flipped or not session.becomes_healthy(30):
        return pause(session, r, nodes, span)

    def declare() -> None:
        session.insist(lambda: session.send({"kind": "admin"}, "POST", f"/v1/admin/nodes/{nodes[0].id}/lost?acceptRisk=true", node=r.choice(nodes[1:])), 20)
        time.sleep(span)
    power_cut(session, r, nodes, 1, 1, declare)
    time.sleep(span)
    activate(session, nodes[0])
    return nodes[:1]


def replace(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    """A node leaves for good, and an empty one with a new name joins at its address. Another fault meets each of the two."""
    node = nodes[0]
    if len(nodes) < 4 or session.flipped or not session.becomes_healthy(30):
        return pause(session, r, nodes, span)

    def meanwhile() -> None:
        time.sleep(r.uniform(0, 2))
        FAULTS[r.choice(["kill", "pause", "isolate"])](session, r, r.sample(nodes, len(nodes)), min(span, 4))

    def leave() -> None:
        left.append(any(session.command({}, "admin", "remove", node.id, kill_after=60) == 0 for _ in range(2)))
    left: list[bool] = []
    session.each(lambda work: work(), [leave, meanwhile])
    if left != [True]:
        activate(session, node)
        return nodes
    session.cluster.power_off([node], r)
    shutil.rmtree(node.dir)
    node.id = f"node-{next(session.numbers) + len(nodes)}"
    node.set_option("--id", node.id)
    node.set_option("--machine", node.id)
    node.start()
    time.sleep(2)
    meanwhile()
    return nodes


def flood(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    """Many batches at once, into one partition."""
    batches = [dict(draw_batch(session, r), p=0, spec=draw_rows(session, r, count=2)) for _ in range(150)]
    session.each(lambda batch: settle(session, batch, 10), batches)
    return []


def jump_clock(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    """It stays wrong through the next faults. Whole hours let the checker tell the true time."""
    for node in nodes[:r.choice([1, 2, ALL])]:
        node.offset_clock(3600 * r.randrange(4))
    return []


def pause_store(session: Session, r: Random, nodes: Nodes, span: float) -> Nodes:
    """The writes that reach the S3 store meanwhile land late."""
    if s3 := session.cluster.s3:
        s3.process.send_signal(signal.SIGSTOP)
        time.sleep(2 * span)
        s3.process.send_signal(signal.SIGCONT)
    return []


ALL = 1000
FAULTS: dict[str, Callable[[Session, Random, Nodes, float], Nodes]] = {
    "kill": power_cut, "kill2": partial(power_cut, count=2), "kill3": partial(power_cut, count=3), "killall": partial(power_cut, count=ALL),
    "long": long_outage, "zone": zone_outage, "late": late_return, "restart": restart,
    "pause": pause, "pause3": partial(pause, count=3), "sleep": partial(pause, long=True),
    "isolate": cut, "divide": partial(cut, near=2), "link": partial(cut, far=2), "oneway": partial(cut, one_way=True),
    "slow": slow_disk, "full": full_disk, "flip": partial(spoil_disk, how="flipped"),
    "wipe": partial(spoil_disk, how="empty"), "allwipe": partial(spoil_disk, how="empty", count=ALL),
    "old": partial(spoil_disk, how="old"), "allold": partial(spoil_disk, how="old", count=ALL),
    "drain": drain, "lost": declare_lost, "replace": replace, "flood": flood, "store": pause_store, "clock": jump_clock}


def strike(session: Session, r: Random) -> None:
    """Draws a fault, and aims it mostly at a leader or a planner."""
    session.rest(r.uniform(2, 7) * session.options.calm)
    if session.over:
        return
    name, span, status = r.choice(session.options.faults), r.choice([0.5, 2, 4, 8]), session.status()
    leaders = [status.get("catalog", {}).get("leader"), *[group.get("leader") for group in status["partitions"][:1]]]
    target = r.choice([*leaders, r.choice([node.id for node in session.nodes if "planner" in node.roles]), None])
    nodes, began = sorted(r.sample(session.nodes, len(session.nodes)), key=lambda node: node.id != target), time.time()
    print(time.strftime("%T"), name, nodes[0].id, span, flush=True)
    first, stopped = nodes[0].id, FAULTS[name](session, r, nodes, span)
    names = {node.id for node in stopped} | ({first} if nodes[0] in stopped else set())
    session.note(kind="fault", fault=name, first=first, stopped=sorted(names), t0=began, t1=time.time(), load=os.getloadavg()[0])
    time.sleep(4 * (len(stopped) > 2))
    for node in session.nodes:
        if node.process.poll() is not None:
            session.note(kind="died", node=node.id, t0=time.time(), exit=node.process.returncode)
            node.kill()
            node.start()
