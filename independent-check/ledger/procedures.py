"""What the operator's guide says will work, and faults in the middle of it."""
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from exchanges import call, command, expect, note, now
from hard_rounds import activate, administer, replicas_of, until
from nodes import ARGS, NODES, SETUP, Node
from rounds import busy_planner, cure, cut, healthy, lose, others, revive, spoil, status, takes_batches
from writers import in_lanes, polygon

NIGHTLY = {"k": 120, "seconds": 40, "threads": 2, "epsilon": 0.05, "name": "every-night"}


def some_partition(rng: random.Random) -> tuple[int, list[Node]]:
    group = rng.choice(until(lambda: status()["partitions"], 30))
    return group["partition"], replicas_of(group)


def catalog() -> list[Node]:
    return until(lambda: replicas_of(status()["catalog"]), 30)


def some_leader(rng: random.Random) -> Node:
    return rng.choice([some_partition(rng)[1][0], catalog()[0], busy_planner()])


def planners() -> list[Node]:
    return [node for node in NODES if "planner" in node.roles]


def recover(after: str) -> None:
    cure()
    if not expect(healthy(60), 71, f"not healthy 60 s after {after}"):
        healthy(90)


def stop_and_start(node: Node) -> None:
    note("fault", way="stop", nodes=[node.id])
    node.kill(signal.SIGTERM), revive(node)


def round_stop(rng: random.Random) -> None:
    stop_and_start(busy_planner())


def round_rolling(rng: random.Random) -> None:
    """A client that knows every node gives each batch 60 s."""
    def write() -> None:
        while not done.wait(0.1):
            expect(takes_batches(NODES, [random.randrange(ARGS.partitions)], 60), 75, "a batch was not saved in a rolling restart")
    done = threading.Event()
    (writer := threading.Thread(target=write, daemon=True)).start()
    for node in NODES:
        stop_and_start(node)
        recover(f"the restart of {node.id}")
    done.set()
    writer.join()


def round_lost(rng: random.Random) -> None:
    """A node restarts as its peer dies, and the operator gives that peer up. No disk is damaged."""
    p, members = some_partition(rng)
    gone, restarted = rng.sample(members, 2)
    lose(rng, gone, restarted, ways=["kill"]), revive(restarted)
    time.sleep(rng.choice([0, 5]))
    codes = command("admin", "lost", gone.id, bad_input=True)["code"], command("admin", "lost", gone.id, "--accept-risk")["code"]
    expect(codes[0] != 0 and codes[1] == 0, 77, f"`admin lost` without and with --accept-risk gave the exit codes {codes}")
    expect(takes_batches(others(gone), [p], 60), 98, f"partition {p} took no batch for 60 s after {gone.id} was declared lost")
    revive(gone)
    time.sleep(rng.uniform(3, 6))
    activate(gone)


def careless_copy(rng: random.Random, node: Node) -> Path | None:
    """Of a running node, so files may be torn or missing. None stands for an empty disk."""
    shutil.rmtree(copy := node.dir.with_suffix(".recent"), ignore_errors=True)
    subprocess.run(["cp", "-a", node.dir, copy], stderr=subprocess.DEVNULL)
    return rng.choice([None, copy, copy])


def restart_on(rng: random.Random, node: Node, copy: Path | None) -> None:
    older, node.copy = node.copy, copy
    spoil(rng, node, ["old"]), revive(node)
    node.copy = older


def forget(rng: random.Random, members: list[Node]) -> None:
    """A bare majority takes writes. One of it forgets them, and meets the minority while the rest are away."""
    majority = len(members) // 2 + 1
    holders, behind = members[:majority], members[majority:]
    copy = careless_copy(rng, victim := rng.choice(holders))
    lose(rng, *behind, ways=["pause"])
    time.sleep(rng.uniform(3, 5))
    lose(rng, *holders, ways=["kill"])
    restart_on(rng, victim, copy)
    revive(*behind)
    time.sleep(rng.uniform(7, 9))


def round_forget(rng: random.Random) -> None:
    forget(rng, some_partition(rng)[1])


def round_forget_catalog(rng: random.Random) -> None:
    forget(rng, catalog())


def round_forget_move(rng: random.Random) -> None:
    """A disk goes back to before its groups changed their members, while another member is paused."""
    leaving, victim, absent = rng.sample(some_partition(rng)[1], 3)
    copy = careless_copy(rng, victim)
    note("fault", way="drain", nodes=[leaving.id])
    expect(administer(leaving, "drain"), 77, f"{leaving.id} could not be drained")
    time.sleep(rng.uniform(0.5, 4))
    lose(rng, absent, ways=["pause"])
    time.sleep(rng.uniform(0, 3))
    restart_on(rng, victim, copy)
    time.sleep(rng.uniform(5, ARGS.repair_after + 4))
    recover("a disk went back during a drain")
    activate(leaving)


def round_remove(rng: random.Random) -> None:
    """A node is removed, and returns on an empty or an old disk."""
    node = some_leader(rng)
    note("fault", way="drain", nodes=[node.id])
    if expect(administer(node, "drain") and until(lambda: administer(node, "remove"), 60, 0.5), 77, f"{node.id} could not be removed"):
        spoil(rng, node, ["empty", "old"]), revive(node)
        time.sleep(rng.uniform(3, 5))
    activate(node)


def round_join(rng: random.Random) -> None:
    """`depot up` adds a node, which is then started as the others are. Meanwhile a leader dies."""
    subprocess.run([SETUP.launcher, "up", "--dir", SETUP.work / "c", "--nodes", str(len(NODES) + 1)], capture_output=True, check=True)
    entry = json.loads((SETUP.work / "c/cluster.json").read_text())["nodes"][-1]
    os.kill(entry["pid"], signal.SIGKILL)
    lose(rng, some_partition(rng)[1][0], ways=["kill"])
    time.sleep(rng.uniform(1, 4))
    NODES.append(Node(entry, len(NODES)))
    SETUP.watch(NODES[-1])


def flip_bits(rng: random.Random, node: Node) -> None:
    files = sorted(Path(folder, name) for folder, _, names in os.walk(node.dir) for name in names)
    chosen = rng.sample(files, min(len(files), rng.choice([3, 20, 1000])))
    note("fault", way="cut", nodes=[node.id], flipped=list(map(str, chosen)))
    for path in chosen:
        try:
            with open(path, "r+b") as file:
                if content := file.read().rstrip(b"\0"):
                    at = random.randrange(len(content))
                    os.pwrite(file.fileno(), bytes([content[at] ^ 1 << random.randrange(8)]), at)
        except FileNotFoundError:
            continue


def round_flip_stopped(rng: random.Random) -> None:
    lose(rng, node := some_partition(rng)[1][0], ways=["kill"])
    flip_bits(rng, node)


def round_flip_running(rng: random.Random) -> None:
    """The restart makes the node read what was damaged, so that the damage does not outlive this round."""
    flip_bits(rng, node := some_partition(rng)[1][0])
    time.sleep(rng.uniform(5, 7))
    lose(rng, node, ways=["kill"])


def round_wipe(rng: random.Random) -> None:
    """Every node dies, and a leader's disk is emptied."""
    leader = some_partition(rng)[1][0]
    lose(rng, *NODES, ways=["kill"]), spoil(rng, leader, ["empty"])


def round_isolate(rng: random.Random) -> None:
    """A leader is cut off, or the catalog's together with the busy planner."""
    if SETUP.cuts:
        lose(rng, *rng.choice([{some_leader(rng)}, {catalog()[0], busy_planner()}]), ways=["cut"])
        time.sleep(rng.uniform(5, ARGS.repair_after + 5))


def round_one_way(rng: random.Random) -> None:
    if SETUP.cuts:
        callers, callees = rng.sample([[node := some_leader(rng)], others(node)], 2)
        note("fault", way="cut", nodes=[each.id for each in callers], to=[each.id for each in callees])
        cut(callers, callees)
        time.sleep(rng.uniform(5, ARGS.repair_after + 3))


def round_outside(rng: random.Random) -> None:
    """Someone else breaks the cluster, in ways of which we are not told."""
    end = now() + ARGS.seconds
    while now() < end:
        note("fault", way="cut", nodes=[])
        time.sleep(5)


def schedule(rng: random.Random, **changes: int) -> None:
    """Restarts the planners with a schedule that is due at once."""
    options = [f"--nightly-at={time.strftime('%H:%M UTC', time.gmtime())}", f"--nightly-question={json.dumps(NIGHTLY | changes)}"]
    unschedule()
    for node in planners():
        node.command += options
    lose(rng, *planners(), ways=["kill"]), revive(*planners())


def unschedule() -> None:
    for node in NODES:
        node.command = [word for word in node.command if not word.startswith(("--nightly-at=", "--nightly-question="))]


def tonight() -> str:
    return time.strftime("/v1/requests/nightly-%Y-%m-%d", time.gmtime())


def await_night(*statuses: int) -> bool:
    return until(lambda: call("night", "GET", SETUP.night, timeout=2)[0]["status"] in statuses, 120)


def round_nightly(rng: random.Random) -> None:
    """While the nightly plan is made, each planner in turn is paused for long enough to be replaced, and then killed."""
    SETUP.night = tonight()
    note("schedule", name=NIGHTLY["name"], tag=NIGHTLY["epsilon"])
    schedule(rng)
    await_night(200, 303, 410)
    time.sleep(5)
    for way, least, most in [("pause", 4, 6), ("kill", 2, 4)]:
        for node in planners():
            lose(rng, node, ways=[way])
            time.sleep(rng.uniform(least, most))
            revive(node)
    expect(await_night(303, 410), 67, "the night's request did not end within two minutes of its planners' return")


def tempt_a_second_night(rng: random.Random) -> None:
    """After over a thousand other requests, the planners restart with another time and question."""
    hopeless = {"k": 1, "seconds": 0, "only": [0], "within": polygon([-80, 0, -79, 1])}
    in_lanes(lambda _: call(None, "POST", "/v1/plans", hopeless), range(1100), 4)
    schedule(rng, seconds=0)
    recover("the planners' restart")
    time.sleep(8)
    expect(await_night(303, 410), 67, "the night's request was forgotten")
