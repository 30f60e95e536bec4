"""Rounds of faults that suit any cluster. Each begins with a healthy one, and damages at most one disk."""
import json
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from exchanges import call, insist, note, now
from nodes import ARGS, NODES, ROOMY, SETUP
from planners import keep_plan
from writers import batch, in_lanes, send, spec, strip


def nft(*rules):
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


def cut(callers, callees, ports=("port", "raft_port")):
    def entrance(a, b, port):
        return links.entrances[a, b] if (links := SETUP.links if port == "raft_port" else SETUP.api_links) else getattr(b, port)
    barred = {a: ", ".join(str(entrance(a, b, port)) for b in callees for port in ports if a is not b) for a in callers}
    nft(*(f"add rule inet depot out meta skgid {a.group} tcp dport {{ {entrances} }} drop" for a, entrances in barred.items() if entrances))


def others(*nodes):
    return [node for node in NODES if node not in nodes]


def lose(rng, *nodes, ways=("kill", "pause", "cut")):
    way = rng.choice([way for way in ways if way != "cut" or SETUP.cuts])
    note("fault", way=way, nodes=[node.id for node in nodes])
    if way == "cut":
        return cut(nodes, others(*nodes)), cut(others(*nodes), nodes)
    for node in nodes:
        if way == "kill":
            node.kill()
        elif node.process:
            node.pause()


def revive(*nodes):
    note("cure", nodes=[node.id for node in nodes])
    for node in nodes:
        node.resume(), node.start()


def spoil(rng, node, ways=("same", "empty", "old")):
    """Kills a node and gives it the same, an empty or an old disk. Used on one node at a time, from a healthy cluster."""
    lose(rng, node, ways=["kill"])
    way = rng.choice([way for way in ways if way != "old" or node.copy] or ["empty"])
    if way != "same":
        note("fault", way=way, nodes=[node.id])
        shutil.rmtree(node.dir), shutil.copytree(node.copy, node.dir) if way == "old" else node.dir.mkdir()


def copy_disk(node):
    if not node.command:
        return
    node.pause(), time.sleep(0.1)
    shutil.rmtree(copy := node.dir.with_suffix(".old"), ignore_errors=True)
    node.copy = shutil.copytree(node.dir, copy)
    node.resume()


def status(nodes=None):
    for _ in range(6):
        reply, body = call(None, "GET", "/v1/status", node=random.choice(nodes or NODES), timeout=4)
        if reply["status"] == 200:
            return body
    return {"state": "silent", "problems": [], "catalog": {"replicas": []}, "partitions": []}


def named(name):
    return next((node for node in NODES if node.id == name), random.choice(NODES))


def busy_planner(nodes=None):
    reply, body = call(None, "GET", "/v1/requests", node=random.choice(nodes or NODES), timeout=2)
    requests = body["requests"] if reply["status"] == 200 else []
    return named(max(requests, key=lambda request: request["seconds"])["planner"] if requests else NODES[-1].id)


def serves(nodes, seconds):
    """Whether every partition takes a batch, and a plan is made, through these nodes within that time."""
    rng, end, waiting = random.Random(), now() + seconds, [batch(p, spec(random, 1, strip(p))) for p in range(ARGS.partitions)]
    while now() < end:
        replies = in_lanes(lambda op: send(op, call, node=rng.choice(nodes), timeout=2), waiting)
        waiting = [op for op, reply in zip(waiting, replies) if reply["status"] != 200]
        if not waiting and call("ask", "POST", "/v1/plans", {"k": 3, "seconds": 0}, rng.choice(nodes), keep=keep_plan, tag=0, timeout=12)[0]["status"] == 201:
            return True
        time.sleep(0.3)
    return False


def takes_batches(nodes, partitions, seconds):
    end, waiting = now() + seconds, [batch(p, spec(random, 1, strip(p))) for p in partitions]
    with ThreadPoolExecutor(6) as pool:
        while waiting and now() < end:
            replies = pool.map(lambda op: send(op, call, node=random.choice(nodes), timeout=2), waiting)
            waiting = [op for op, reply in zip(waiting, replies) if reply["status"] != 200]
            time.sleep(0.1)
    return not waiting


def must_serve(nodes, why, promise=72, seconds=40):
    start = now()
    served = serves(nodes, seconds)
    note("must serve", start=start, why=why, promise=promise, served=served, status=None if served else status(nodes))


def round_none(rng):
    start = now()
    time.sleep(10), note("calm", start=start)


def round_one(rng):
    lose(rng, rng.choice([rng.choice(NODES), named(status()["catalog"].get("leader"))])), time.sleep(rng.choice([1, 4, 8, ARGS.repair_after + 6]))


def round_planners(rng):
    """The busy planner goes, and then perhaps the one that took over."""
    lose(rng, first := busy_planner()), time.sleep(rng.uniform(1, 3))
    if rng.random() < 0.5:
        lose(rng, busy_planner(others(first)))
    time.sleep(rng.uniform(2, 8))


def round_majority(rng):
    """A partition is away for long enough to be refused, or left out."""
    group = rng.choice(status()["partitions"] or [{"replicas": []}])
    lose(rng, *[named(replica["node"]) for replica in rng.sample(group["replicas"], min(2, len(group["replicas"])))]), time.sleep(rng.uniform(8, 18))


def round_links(rng):
    """Cuts that are one-way, or of one port."""
    for _ in range(rng.randint(1, 3) * SETUP.cuts):
        callers, callees, ports = rng.sample(NODES, rng.randint(1, 3)), rng.sample(NODES, rng.randint(1, 3)), rng.choice([["port"], ["raft_port"], ["port", "raft_port"]])
        note("fault", way="cut", nodes=[node.id for node in callers], to=[node.id for node in callees], ports=ports)
        cut(callers, callees, ports), time.sleep(rng.uniform(3, 8))


def round_disk(rng):
    spoil(rng, rng.choice([node for node in NODES if node.copy] or NODES), ["empty", "old"])


def is_dropped(node):
    state = status(others(node))
    return bool(state["partitions"]) and all("dropped" in replica.get("detail", "") for replica in state["catalog"]["replicas"] if replica["node"] == node.id)


def round_beside(rng):
    """A node restarts, on any disk, beside a dead one. On five machines or more, the cluster must serve without that one."""
    dead, second = rng.sample(NODES, 2)
    lose(rng, dead), time.sleep(5)
    spoil(rng, second), revive(second)
    if note("aim", reached=len(NODES) >= 5, what="a restart beside a dead node")["reached"]:
        must_serve(others(dead), f"{second.id} restarted beside the dead {dead.id}")
    time.sleep(3)


def round_shrink(rng):
    """The catalog's members go one by one, so that it shrinks to three and beyond; the first may return meanwhile."""
    members = [named(replica["node"]) for replica in status()["catalog"]["replicas"]] or NODES
    members = rng.sample(members, 3)
    for node in members:
        lose(rng, node, ways=["kill", "kill", "pause"]), time.sleep(rng.uniform(2, 6))
    revive(members[0]), time.sleep(rng.uniform(2, 10))


def round_zone(rng):
    zone = rng.choice(NODES).zone
    lost = [node for node in NODES if node.zone == zone] if ARGS.zones >= 3 else [rng.choice(NODES)]
    lose(rng, *lost)
    start = now()
    must_serve(others(*lost), f"{[node.id for node in lost]} lost"), time.sleep(rng.choice([8, ARGS.repair_after + 5]))
    note("tolerated", start=start, nodes=[node.id for node in others(*lost)])


def round_power(rng):
    lose(rng, *NODES, ways=["kill"]), spoil(rng, rng.choice(NODES))
    for node in rng.sample(NODES, len(NODES)):
        revive(node), time.sleep(rng.uniform(0, 1.5))


def round_storm(rng):
    """Short faults that overlap, with no damaged disk."""
    for _ in range(rng.randint(5, 9)):
        lose(rng, rng.choice(NODES), ways=["kill", "pause"]), time.sleep(rng.uniform(0.3, 3))
        revive(*rng.sample(NODES, len(NODES) // 2))


def round_drain(rng):
    """A drain is interrupted by a fault, and called off."""
    node = rng.choice(NODES)
    note("fault", way="drain", nodes=[node.id])
    insist("admin", "POST", f"/v1/admin/nodes/{node.id}/drain", timeout=5), time.sleep(rng.uniform(0, 3))
    lose(rng, rng.choice(NODES)), time.sleep(rng.uniform(2, 8)), cure()
    insist("admin", "POST", f"/v1/admin/nodes/{node.id}/activate", timeout=5, seconds=100)


def cure():
    if SETUP.cuts:
        nft("flush chain inet depot out")
    for links in filter(None, (SETUP.links, SETUP.api_links)):
        links.release(*links.pairs)
    for node in NODES:
        node.delay_syncs(0), node.set_disk(ROOMY)
    revive(*NODES)


def healthy(seconds):
    end = now() + seconds
    while now() < end:
        state = status()
        if state["state"] == "healthy" and all(call(None, "GET", "/readyz", node=node, timeout=2)[0]["status"] == 200 for node in NODES):
            return True
        time.sleep(0.5)
    return False
