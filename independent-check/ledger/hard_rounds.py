"""Rounds that aim at one weakness each, and need a cluster of a certain shape. `../run` has a scenario for each."""
import contextlib
import itertools
import os
import re
import signal
import subprocess
import threading
import time

from exchanges import call, expect, insist, note, now
from nodes import ARGS, NODES, SETUP
from planners import COUNTER, keep_plan
from rounds import busy_planner, cure, cut, healthy, lose, named, others, revive, spoil, status, takes_batches
from writers import batch, send, spec, strip

DAY = 86400
WRONG_CLOCKS = itertools.cycle([("leader", -400 * DAY), ("follower", DAY // 4), ("leader", 400 * DAY), ("first planner", 400 * DAY), ("follower", -DAY // 4)])


def replicas_of(group):
    """The leader first."""
    return [named(name) for name in sorted((replica["node"] for replica in group["replicas"]), key=lambda name: name != group.get("leader"))]


def until(holds, seconds, pause=0.3):
    end = now() + seconds
    while not (value := holds()) and now() < end:
        time.sleep(pause)
    return value


def write_in_background(rng, p, node):
    op = batch(p, spec(rng, 1, strip(p)))
    threading.Thread(target=send, args=(op, call), kwargs={"node": node, "timeout": 15}, daemon=True).start()


def round_stall(rng):
    """Every link between replicas stalls, and they recover one by one, in any order."""
    links = SETUP.links
    note("fault", way="cut", nodes=[node.id for node in NODES])
    links.hold(*links.pairs)
    for node in NODES:
        write_in_background(rng, rng.randrange(ARGS.partitions), node)
    time.sleep(rng.uniform(0.5, 2))
    for pair in rng.sample(links.pairs, len(links.pairs)):
        links.release(pair)
        time.sleep(rng.uniform(0, 4 / len(links.pairs)))


def round_vote(rng):
    """The same, in the worst order. B stands for the next term, and C for one of its own. C then gets the old leader's append,
    and just after it B's request for a vote. The nodes' files are read only to time that."""
    links, groups = SETUP.links, status()["partitions"]
    if not groups:
        return
    group = rng.choice(groups)
    a, *followers = replicas_of(group)[:3]
    b, c = rng.sample(followers, 2)
    meta = next(b.dir.glob(f"groups/partition-{group['partition']}/*/current/raft-meta"))

    def term():
        with contextlib.suppress(OSError):
            return re.search(r"term=(\d+)", meta.read_text())[1]
    before = term()
    note("fault", way="cut", nodes=[a.id, b.id, c.id])
    with open(c.log) as log:
        log.seek(0, os.SEEK_END)
        links.hold((a, b), (a, c), (b, a), (c, a), (c, b))
        links.release((b, c), delay=0.06)
        write_in_background(rng, group["partition"], a)
        stood = until(lambda: term() not in (before, None), 3, 0.003)
        links.hold((b, c))
        candidacy = meta.parent.parent.name[-12:].upper() + r".*PRE_VOTE round 0: submit"
        both = until(lambda: re.search(candidacy, log.read()), 2.5, 0.005) and stood
    links.release((a, c))
    time.sleep(0.08)
    links.release((b, c))
    note("aim", reached=bool(both), what="two candidates beside a held append")
    time.sleep(2.5)


def round_slow(rng):
    """One node's syncs are slow, and another's links."""
    disk, far = rng.choice(NODES), rng.choice(NODES)
    note("fault", way="cut", nodes=[disk.id, far.id])
    disk.delay_syncs(rng.choice([0.05, 0.4, 2.5]))
    if SETUP.links:
        SETUP.links.release(*(pair for pair in SETUP.links.pairs if far in pair), delay=rng.choice([0.05, 0.3, 1.2]))
    time.sleep(rng.uniform(3, 8))
    if rng.random() < 0.4:
        lose(rng, disk, ways=["kill"])


def round_clock(rng):
    """One node's time of day is wrong: by so much that the judge can tell which clock wrote a time."""
    whose, offset = next(WRONG_CLOCKS)
    leader, planner = named(status()["catalog"].get("leader")), next(node for node in NODES if "planner" in node.roles)
    node = {"leader": leader, "first planner": planner, "follower": rng.choice(others(leader))}[whose]
    restart = whose == "first planner" and rng.random() < 0.5
    fault = note("fault", way="clock", nodes=[node.id], offset=offset)
    node.offset_clock(offset)
    if restart:
        lose(rng, node, ways=["kill"])
        revive(node)
    call("ask", "POST", "/v1/plans", {"k": 3, "seconds": 0, "name": "kept"}, keep=keep_plan, tag=0, timeout=12)
    time.sleep(rng.uniform(16, 20))
    node.offset_clock(0)
    fault["end"] = now()
    if not restart:
        note("calm", start=fault["start"])


def administer(node, action, seconds=60):
    return insist("admin", "POST", f"/v1/admin/nodes/{node.id}/{action}", timeout=5, seconds=seconds)[0]["status"] == 200


def activate(*nodes):
    for node in nodes:
        expect(administer(node, "activate", 100), 77, f"{node.id} could not be activated")


def round_move(rng):
    """A new member dies while it is being added. It stays dead, or returns with an empty disk after a peer has restarted."""
    def joining():
        return [(group, named(replica["node"])) for group in status()["partitions"] for replica in group["replicas"] if replica.get("move") == "joining"]

    def moved_on():
        groups = status(others(newcomer))["partitions"]
        return groups and all(group["state"] == "healthy" and not {leaving, newcomer} & set(replicas_of(group)) for group in groups)
    leaving = rng.choice(replicas_of(rng.choice(status()["partitions"])))
    note("fault", way="drain", nodes=[leaving.id])
    moves = administer(leaving, "drain") and until(joining, 10, 0.02)
    note("aim", reached=bool(moves), what="a move under way")
    if moves:
        group, newcomer = rng.choice(moves)
        time.sleep(rng.choice([0, 0, 0.1, 0.5]))
        lose(rng, newcomer, ways=["kill"])
        if rng.random() < 0.5:
            done = until(moved_on, ARGS.repair_after + 60, 1)
            stuck = [group for group in status(others(newcomer))["partitions"] if group["state"] != "healthy"]
            expect(done, 73, f"60 s after {newcomer.id} was due to be replaced, partitions were still on it or on the drained {leaving.id}: {stuck}")
        else:
            spoil(rng, peer := rng.choice([node for node in replicas_of(group) if node is not newcomer]), ["same"])
            revive(peer)
            time.sleep(rng.choice([2, ARGS.repair_after + 5]))
            spoil(rng, newcomer, ["empty"])
    cure()
    activate(leaving)


def round_seeds(rng):
    """The seeds are drained, so that they hold nothing, and reinstalled together. Then the other nodes restart."""
    def drained():
        state = status(others(*seeds))
        return state["state"] == "healthy" and not any(set(seeds) & set(replicas_of(group)) for group in [state["catalog"], *state["partitions"]]) and not any(
            state.get("plans", {}).get("listedByNode", {}).get(seed.id) for seed in seeds)
    seeds = NODES[:3]
    note("fault", way="drain", nodes=[seed.id for seed in seeds])
    if expect(all(administer(seed, "drain") for seed in seeds) and until(drained, 150, 1), 77, "the seeds were not drained within 150 s"):
        for seed in seeds:
            spoil(rng, seed, ["empty"])
        revive(*seeds)
        time.sleep(25)
        for node in others(*seeds):
            spoil(rng, node, ["same"])
            revive(node)
            time.sleep(rng.uniform(0, 3))
        time.sleep(10)
        aside = [node.id for node in others(*seeds) if (node.dir / "foreign").exists()]
        expect(not aside, 81, f"the sound disks of {aside} were set aside")
    activate(*seeds)


def round_partial(rng):
    """Two nodes die together. Each partition that keeps a majority must take batches, and be in a partial plan."""
    def partial_plan():
        question = {"k": 5, "seconds": 2, "allowPartial": True, "epsilon": round(0.1 + next(COUNTER) * 1e-7, 7)}
        tag = note("question", tag=question["epsilon"], question=question, manner="plain")["tag"]
        reply, body = call("ask", "POST", "/v1/plans", question, rng.choice(rest), keep=keep_plan, tag=tag, timeout=15)
        answers.append((reply["status"], isinstance(body, dict) and body.get("missing")))
        return reply["status"] == 201 and set(body["missing"]) <= away
    groups, dead, answers = status()["partitions"], rng.sample(NODES, 2), []
    rest, away = others(*dead), {group["partition"] for group in groups if set(dead) <= set(replicas_of(group))}
    lose(rng, *dead, ways=["kill"])
    sound = [group["partition"] for group in groups if group["partition"] not in away]
    if expect(takes_batches(rest, sound, 40), 75, "a partition with a majority took no batch for 40 s"):
        expect(partial_plan() or partial_plan(), 56, f"only {sorted(away)} lack a majority, but partial plans got {answers}")


def a_tenth(rng, *with_these):
    chosen = list(dict.fromkeys(with_these))
    return chosen + rng.sample(others(*chosen), max(0, max(2, len(NODES) // 10) - len(chosen)))


def round_kills(rng):
    """A tenth of the nodes die one after another, the catalog's leader first, and stay dead until repairs have begun. One returns with an empty disk."""
    dead = a_tenth(rng, named(status()["catalog"].get("leader")))
    for node in dead:
        lose(rng, node, ways=["kill"]), time.sleep(rng.uniform(0, 2))
    time.sleep(ARGS.repair_after + 3), spoil(rng, rng.choice(dead), ["empty"])


def round_pauses(rng):
    """A tenth of the nodes freeze together, the busy planner among them."""
    lose(rng, *a_tenth(rng, busy_planner()), ways=["pause"]), time.sleep(rng.uniform(10, 15))


def round_split(rng):
    """A fifth of the nodes are cut off together, and then reach the others but cannot be reached."""
    lose(rng, *(side := rng.sample(NODES, max(2, len(NODES) // 5))), ways=["cut"]), time.sleep(rng.uniform(8, 12))
    cure(), note("fault", way="cut", nodes=[node.id for node in others(*side)], to=[node.id for node in side])
    cut(others(*side), side), time.sleep(rng.uniform(4, 8))


def round_quiet(rng):
    """No fault, for long enough that a curve or a purge begins and ends in it."""
    start = now()
    time.sleep(30)
    note("calm", start=start)


def contents(folder):
    return {str(file.relative_to(folder)): file.read_bytes() for file in folder.rglob("*") if file.is_file() and file.name != "lock"}


def refuse_rollback(node, old_program):
    time.sleep(5)  # for every node to hear of the level
    note("fault", way="upgrade", nodes=[node.id])
    node.kill(signal.SIGTERM)
    before = contents(node.dir)
    with open(node.log, "a") as log, subprocess.Popen(old_program + node.command[node.command.index("node"):], stdout=log, stderr=log) as process:
        until(lambda: process.poll() is not None, 30)
        process.kill()
    changed = {name for name, _ in before.items() ^ contents(node.dir).items()}
    expect(process.returncode == 2 and not changed, 27, f"the old version ended with {process.returncode} above its level, and changed {sorted(changed)}")
    revive(node)


def round_upgrade(rng):
    """The documented procedure, from --old to --depot. The first node goes back once, and one is killed on the way."""
    def replace(node, program):
        note("fault", way="upgrade", nodes=[node.id])
        node.kill(signal.SIGTERM)
        node.command = program + node.command[node.command.index("node"):]
        revive(node)
        start = now()
        expect(takes_batches(NODES, range(ARGS.partitions), 60), 75, f"no batch was saved for 60 s after the restart of {node.id}")
        return expect(healthy(max(1, start + 60 - now())), 27, f"not healthy 60 s after the restart of {node.id}")
    order, level = rng.sample(NODES, len(NODES)), status().get("formatLevel")
    old = order[0].command[:order[0].command.index("node")]
    steps = [(order[0], SETUP.programs[order[0].id]), (order[0], old)] + [(node, SETUP.programs[node.id]) for node in order]
    for step, (node, program) in enumerate(steps):
        expect(status().get("formatLevel", level) == level, 27, "the format level rose before the last node was upgraded")
        if not replace(node, program):
            return
        if step == len(steps) // 2:
            lose(rng, rng.choice(NODES), ways=["kill"])
            time.sleep(3)
            cure()
            expect(healthy(60), 71, "a cluster of two versions was not healthy 60 s after a node was killed")
    SETUP.launcher = ARGS.depot

    def risen():
        state = status()
        return state.get("nodes") and state["formatLevel"] == min(node["formatLevels"]["newest"] for node in state["nodes"])
    expect(until(risen, 30), 27, "the format level did not rise within 30 s of the last upgrade")
    if status().get("formatLevel", level) > level:
        refuse_rollback(order[0], old)
    note("upgraded", levels=[level, status().get("formatLevel")])
