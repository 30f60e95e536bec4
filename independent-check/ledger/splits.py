"""The clients of the scenario `splits`, whose shards are so small that they split all through it. split_judge.py checks their record."""
import random
import re
import time
from collections.abc import Callable
from typing import Any

import numpy as np

import judge
from exchanges import COUNTER, EVENTS, MARKS, OPS, STOP, call, command, expect, insist, note, now, require
from nodes import ARGS, NODES, SETUP
from planners import archive, archivist, keep_plan
from rounds import healthy, lose
from writers import backer, batch, define, in_lanes, loader, marks_on_disk, patcher, send, spec, take_backup, ticker


def eraser(rng: random.Random) -> None:
    """Fills a box of its own with batches, erases it, and fills it again. A late copy of the erasure must take nothing."""
    number, p = next(COUNTER), rng.randrange(ARGS.partitions)
    box = [20.0, -170 + number % 30000 / 100, 20.005, -169.995 + number % 30000 / 100]
    inner = [box[0] + 0.001, box[1] + 0.001, box[2] - 0.001, box[3] - 0.001]
    victims = [batch(p, spec(rng, 3, inner)) for _ in range(4)]
    if all(send(op)["status"] == 200 for op in victims):
        erasure = define(p, "erase", f"erasures/e{number}", box=box, victims=[op["key"] for op in victims])
        if send(erasure)["status"] == 200:
            in_lanes(send, [batch(p, spec(rng, 2, inner)) for _ in range(3)])
            STOP.wait(rng.uniform(0, 6))
            send(erasure)


def asker(rng: random.Random) -> None:
    question = {"k": rng.randint(3, 20), "seconds": rng.choice([0, 0, 1]), "allowPartial": rng.random() < 0.5}
    call("ask", "POST", "/v1/plans", question, keep=keep_plan, question=question)
    STOP.wait(rng.uniform(0, 2))


def export(p: int, kind: str = "export", how: Callable[..., Any] = call) -> None:
    path: str | None = f"/v1/partitions/{p}/drops"
    pages, versions, start = [], {}, now()
    while path:
        reply, text = how(None, "GET", path, timeout=12)
        if reply["status"] != 200:
            return
        versions[reply["headers"].get("Depot-Shard", "0")] = int(reply["headers"]["Depot-Version"])
        pages.append(judge.table(text))
        path = (re.findall("<(.*?)>", reply["headers"].get("Link", "")) or [None])[0]
    rows = np.vstack(pages)
    note(kind, start=start, p=p, versions=versions, print=judge.fingerprint(np.repeat(rows[:, :-1], rows[:, -1].astype(int), 0)))


def exporter(rng: random.Random) -> None:
    STOP.wait(rng.uniform(1, 5))
    export(rng.randrange(ARGS.partitions))


def round_ahead(rng: random.Random) -> None:
    """A node fails while a partition is split ahead."""
    insist("admin", "POST", f"/v1/admin/partitions/{rng.randrange(ARGS.partitions)}/split?leaves=4", timeout=5)
    time.sleep(rng.uniform(0, 2))
    lose(rng, rng.choice(NODES))
    time.sleep(rng.uniform(2, 8))


def callers() -> list[tuple[Any, ...]]:
    return [*((ticker, p) for p in range(ARGS.partitions)), (patcher,), (loader,), (eraser,), (asker,), (asker,), (exporter,), (backer,), (archivist,)]


def settle(refound: Callable[[], None]) -> None:
    """At rest, everything is sent again and read back. Then come a purge, and the restore of a backup that was taken under traffic."""
    begun = {event["key"] for event in list(EVENTS) if event["kind"] == "write"}
    in_lanes(lambda op: send(op, seconds=20), [op for key, op in OPS.items() if key in begun], 6)
    note("at rest")
    expect(healthy(30), 71, "not healthy 30 s after the traffic had ended")
    insist("ask", "POST", "/v1/plans", {"k": 5, "seconds": 0}, keep=keep_plan, question={"k": 5})
    archive(insist)
    backups = [event for event in list(EVENTS) if event["kind"] == "backup" and event["cut"]] or [take_backup()]
    expect(command("purge", "--wait", 90)["code"] == 0, 20, "at rest, a purge did not end")
    found = marks_on_disk(list(MARKS))
    expect(not found, 20, f"after a purge, removed drops are in {found}")
    require(marks_on_disk([SETUP.control["key"]]), "a search of the disks that finds a drop which stays")
    for p in range(ARGS.partitions):
        export(p, how=insist)
    refound()
    backup = backups[-1]
    if expect(command("restore", SETUP.work / backup["folder"])["code"] == 0, 24, "the restore failed"):
        saved = {event["key"] for event in list(EVENTS) if event["kind"] == "write" and event["status"] == 200 and event["end"] < backup["start"]}
        again = [op for op in map(OPS.__getitem__, sorted(saved)) if op["does"] == "save" and not op.get("load")]
        in_lanes(lambda op: send(op, kind="resend", seconds=20), again, 6)
        for p in range(ARGS.partitions):
            export(p, "restored export", insist)
        note("restored", cut=backup["cut"])
