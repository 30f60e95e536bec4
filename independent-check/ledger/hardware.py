"""Disks that are slow, full, foreign or losing files, and a network that flips bits."""
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import time
from pathlib import Path

from exchanges import PLANS, call, expect, insist, note, now, require
from hard_rounds import contents, replicas_of, until, write_in_background
from judge import SLACK
from nodes import ARGS, FULL, NODES, REFUSING, SETUP
from rounds import healthy, is_dropped, lose, must_serve, others, revive, spoil, status
from writers import batch, retraction, send, spec, strip

SYNC_SECONDS, NOTICE_SECONDS, REPAIR_SECONDS = 0.4, 5, 20
SCRUB_SECONDS, PLAN_SCRUB_SECONDS = 30, 90  # The documents give a pass every 10 s at 8 MiB/s, and 200 MB of plans a minute.
TARGET_SECONDS, SMALLEST_TO_FLIP = 60, 64  # how long a round waits for a file that it can damage; in bytes
SCRUBBED_PARTS = itertools.cycle(["log", "checkpoint"])
NOISY_PORTS = itertools.cycle([["api_links"], ["links"], ["api_links", "links"]])
FULL_DISKS = itertools.cycle(["all refuse", "one refuses", "all say so"])


def round_syncs(rng):
    """All nodes but one sync slowly. No write can then be on two disks in less than that delay, so a missing sync shows without a power cut."""
    for quick in NODES:
        note("fault", way="cut", nodes=[node.id for node in others(quick)])
        for node in NODES:
            node.delay_syncs(SYNC_SECONDS * (node is not quick))
        start = now()
        for p in range(ARGS.partitions):
            write_in_background(rng, p, quick)
        send(op := batch(p := rng.randrange(ARGS.partitions), spec(rng, 2, strip(p))), seconds=10), send(retraction(op), seconds=10)
        time.sleep(2)
        note("slow syncs", start=start, delay=SYNC_SECONDS)


def round_blackout(rng):
    """Every node, or all but one, loses power, and with it the writes that it had not synced. Slow syncs make those many. One disk may be emptied too."""
    note("fault", way="cut", nodes=[node.id for node in NODES])
    for node in NODES:
        node.delay_syncs(rng.choice([0, 0.02, 0.1, 0.3]))
    time.sleep(rng.uniform(2, 5))
    dark = rng.sample(NODES, len(NODES) - rng.choice([0, 0, 0, 1]))
    lose(rng, *dark, ways=["pause"]), lose(rng, *dark, ways=["kill"])
    lost = sum(node.lose_unsynced(random) for node in dark)
    note("aim", reached=bool(lost), what="the loss of unsynced writes", lost=lost, needed=True)
    spoil(rng, rng.choice(dark), ["same", "empty", "empty"])


def round_noise(rng):
    """Bits flip in the calls between nodes and in their replies, on either port or both."""
    note("fault", way="cut", nodes=[node.id for node in NODES])
    noisy = [getattr(SETUP, name) for name in next(NOISY_PORTS)]
    before = sum(links.flips() for links in noisy)
    for links in noisy:
        links.garble(*links.pairs)
    time.sleep(rng.uniform(8, 12))
    flips = sum(links.flips() for links in noisy) - before
    note("aim", reached=flips >= 20, what="20 flipped bits", flips=flips, needed=True)


def listed_files():
    """For each node that has one, the id and the file of a plan that the catalog surely lists on it: the plan lacks no copy, and only three nodes have that file.
    Other files need no repair. They are those of deleted plans, of plans that were never published, and spare copies."""
    def unpublished(plan):
        return {field: value for field, value in plan.items() if field not in ("id", "superseded", "publishedAt")}
    reply, body = insist(None, "GET", "/v1/plans?limit=1000", timeout=4, seconds=10)
    if reply["status"] != 200 or not until(lambda: status().get("plans", {}).get("missingCopies") == 0, 10):
        return {}
    plans, found = [PLANS[plan["id"]] for plan in body["plans"] if plan["id"] in PLANS], {}
    for name in sorted({file.name for node in NODES for file in node.dir.glob("plans/" + "[0-9a-f]" * 64)}):
        copies = {node: content for node in NODES if (content := read_if_there(node.dir / "plans" / name))}
        if len(copies) == 3 and len(set(copies.values())) == 1:
            content = min(copies.values())  # a byte for the format, four for the length of the JSON, and then that
            stored = unpublished(json.loads(content[5:5 + int.from_bytes(content[1:5], "big")]))
            for plan in (plan for plan in plans if unpublished(plan) == stored):
                found = {node: (plan["id"], node.dir / "plans" / name) for node in copies} | found
    return found


def is_repaired_by(due, number, file, sound):
    """Only a plan that has been deleted meanwhile needs no copy. That is asked last, since a read could find the damage for the node."""
    return until(lambda: read_if_there(file) == sound, due - now()) or insist(None, "GET", f"/v1/plans/{number}", timeout=4, seconds=10)[0]["status"] == 410


def round_rot(rng):
    """A running node loses its open log file or all the files of a partition, and a plan's file loses a byte."""
    def targets():
        listed = listed_files()
        return [(group["partition"], node, *listed[node]) for group in status()["partitions"] for node in replicas_of(group) if node in listed]
    if not require(choices := until(targets, TARGET_SECONDS), "a replica on a node with a listed plan's file"):
        return
    p, node, number, plan = rng.choice(choices)
    note("fault", way="cut", nodes=[node.id])
    pattern = rng.choice([f"groups/partition-{p}/*/current/log_inprogress_*", f"groups/partition-{p}/**/*"])
    sound, logged = read_if_there(plan), os.path.getsize(node.log)
    note("aim", reached=bool(sound), what="damage to a listed plan's file", needed=True)
    for file in [file for file in node.dir.glob(pattern) if file.is_file()]:
        file.unlink(missing_ok=True)
    if sound:
        with contextlib.suppress(FileNotFoundError):
            os.truncate(plan, len(sound) - 1)
    due = now() + REPAIR_SECONDS
    time.sleep(NOTICE_SECONDS + SLACK)
    news = Path(node.log).read_bytes()[logged:].decode()
    expect(re.search(rf"(WARN|ERROR).* partition-{p}: .*(damaged|the log can't be written)", news), 80, f"{node.id} did not say in time that it had lost {pattern}")
    if sound:
        expect(f"{plan.name} is damaged" in news or not plan.exists(), 80, f"{node.id} did not say in time that {plan.name} was cut short")
        expect(is_repaired_by(due, number, plan, sound), 80, f"{plan.name} was still cut short on {node.id} after {REPAIR_SECONDS} s")


def flip_a_bit(rng, file, within=1.0):
    """In that leading share of what has been written. The file keeps its size and times. Returns its written bytes as they now are."""
    with contextlib.suppress(FileNotFoundError), open(file, "r+b") as opened:
        about, content = os.fstat(opened.fileno()), bytearray(opened.read().rstrip(b"\0"))
        if len(content) > SMALLEST_TO_FLIP:
            content[at := rng.randrange(16, int(len(content) * within))] ^= 1 << rng.randrange(8)
            os.pwrite(opened.fileno(), content[at:at + 1], at), os.utime(opened.fileno(), ns=(about.st_atime_ns, about.st_mtime_ns))
            return bytes(content)


def round_scrub(rng):
    """Under a running node, one bit flips in a partition's log or checkpoint, and one in a plan's file. Nothing but a read can show that."""
    def targets():
        listed = listed_files()
        return [(group["partition"], node, file, *listed[node]) for group in status()["partitions"] for node in replicas_of(group) if node in listed
                for file in newest_files(node, group["partition"], part) if len((read_if_there(file) or b"").rstrip(b"\0")) > SMALLEST_TO_FLIP]
    part = next(SCRUBBED_PARTS)
    if not require(choices := until(targets, TARGET_SECONDS), f"a {part} on a node with a listed plan's file"):
        return
    p, node, file, number, plan = rng.choice(choices)
    note("fault", way="cut", nodes=[node.id], flipped=str(file))
    logged, sound, due = os.path.getsize(node.log), read_if_there(plan), now() + PLAN_SCRUB_SECONDS
    damaged = flip_a_bit(rng, file)
    note("aim", reached=bool(damaged), what=f"damage to a {part}", needed=True)
    note("aim", reached=bool(sound and flip_a_bit(rng, plan)), what="damage to a listed plan's file", needed=True)

    def found():
        return re.search(rf"(WARN|ERROR).* partition-{p}: .*damaged", Path(node.log).read_bytes()[logged:].decode())
    if damaged:  # A file may also go in the ordinary way, with a later checkpoint.
        expect(until(lambda: found() or not file.exists(), SCRUB_SECONDS), 80, f"{node.id} did not find a flipped bit in {file} within {SCRUB_SECONDS} s")
        note("aim", reached=bool(found()), what=f"a flipped bit in a {part}, found by its node")
        expect(until(lambda: not (read_if_there(file) or b"").startswith(damaged), REPAIR_SECONDS + SCRUB_SECONDS), 80, f"{file} is still damaged, and in its place")
    if sound:
        expect(is_repaired_by(due, number, plan, sound), 80, f"{plan.name} still had a flipped bit on {node.id} after {PLAN_SCRUB_SECONDS} s")


def newest_files(node, p, part):
    group = node.dir / f"groups/partition-{p}"
    with contextlib.suppress(FileNotFoundError, ValueError):
        if part == "log":
            return list(group.glob("*/current/log_inprogress_*"))
        return list(max(group.glob("checkpoint-*"), key=lambda folder: int(folder.name.rsplit("-", 1)[1])).glob("files/*"))
    return []


def round_aside(rng):
    """With one replica dead, the other two take a batch. One of them restarts with a bit flipped ahead of that batch in its log, while the other is frozen.
    It must keep that log while it has no verified copy, and after its repair for as long as the third is away."""
    def kept():
        return any((read_if_there(file) or b"").startswith(damaged) for file in hurt.dir.glob(f"groups/partition-{p}*/**/*") if file.is_file())

    def replica(node):
        return next((entry for group in status(others(dead))["partitions"][p:p + 1] for entry in group["replicas"] if entry["node"] == node.id), {})
    groups = status()["partitions"]
    if not require(groups, "a status"):
        return
    p, (hurt, other, dead) = (group := rng.choice(groups))["partition"], rng.sample(replicas_of(group), 3)
    lose(rng, dead, ways=["kill"]), until(lambda: is_dropped(dead), 15)
    for _ in range(10):
        send(batch(p, spec(rng, 5, strip(p))), seconds=10)
    lose(rng, other, ways=["pause"]), lose(rng, hurt, ways=["kill"])
    damaged = next((flip_a_bit(rng, file, within=0.5) for file in newest_files(hurt, p, "log")), None)
    note("aim", reached=bool(damaged), what="damage to a stopped node's log", needed=True)
    revive(hurt), time.sleep(12)
    expect(not damaged or kept(), 97, f"{hurt.id} gave up its damaged log of partition {p} while no peer answered")
    revive(other)
    repaired = bool(damaged) and until(lambda: replica(hurt).get("phase") in ("following", "leading"), 40, 1)
    note("aim", reached=bool(repaired), what="a repair while a member is away")
    if repaired:
        time.sleep(8)
        expect(kept(), 97, f"{hurt.id} deleted the log of partition {p} that it replaced, while {dead.id} was still away")


def read_if_there(file):
    with contextlib.suppress(FileNotFoundError):
        return file.read_bytes()


def round_full(rng):
    way = next(FULL_DISKS)
    victims = [replicas_of(rng.choice(status()["partitions"]))[0]] if way == "one refuses" else NODES
    note("fault", way="cut", nodes=[node.id for node in victims], disks=way)
    for node in victims:
        node.set_disk(FULL if way == "all say so" else REFUSING)
    time.sleep(12)
    if way == "one refuses":
        must_serve(others(*victims), f"the disk of {victims[0].id} full", promise=81)
    else:
        reply = send(batch(0, spec(rng, 1, strip(0))), call, timeout=15)
        expect(reply["status"] == 503, 81, f"with every disk full, a batch got {reply['status']}")
    expect(status()["state"] != "healthy", 78, f"healthy 12 s after disks filled ({way})")


def put_disks_by():
    """Keeps the disks of a first cluster. The same commands then found a second, of the same name."""
    (earlier := SETUP.work / "earlier").mkdir()
    for folder in [folder for folder in (SETUP.work / "c").glob("node-*") if folder.is_dir()]:
        folder.rename(earlier / folder.name)


def round_foreign(rng):
    """A node gets its disk of the earlier cluster. It must join as an empty one, and keep those files as they are."""
    node = rng.choice(NODES)
    lose(rng, node, ways=["kill"]), note("fault", way="empty", nodes=[node.id])
    shutil.rmtree(node.dir), shutil.copytree(earlier := SETUP.work / "earlier" / node.dir.name, node.dir)
    revive(node)
    if expect(healthy(60), 71, f"not healthy 60 s after {node.id} started on a foreign disk"):
        expect([contents(folder) for folder in node.dir.glob("foreign/*")] == [contents(earlier)], 81, f"{node.id} did not keep the foreign disk unchanged")
