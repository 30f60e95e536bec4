"""The clients that save and remove drops, purge and take backups."""
import contextlib
import hashlib
import json
import os
import random
import shutil
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import judge
from exchanges import COUNTER, EVENTS, GIVEN_MARKS, LOADS, MARKS, OPS, STOP, call, command, insist, insist_at_revision, note, now
from judge import AREA, QUIET_AREA, fingerprint, rows_of
from nodes import ARGS, NODES, SETUP

MAX_TICKERS, MAX_COUNTS_TRIED = 12, 20


def spec(rng, count, box, marked=False):
    """A recipe for rows, so that the record need not hold them."""
    return {"seed": rng.getrandbits(40), "count": count, "box": box, "axes": judge.axes_of(ARGS.space), "marked": marked}


def strip(p):
    """With an odd seed each partition has a region of its own; with an even one they all overlap."""
    a, b, c, d = AREA
    return [a, b + (d - b) * p / ARGS.partitions, c, b + (d - b) * (p + 1) / ARGS.partitions] if ARGS.seed % 2 else AREA


def box_in(rng, box, size):
    a, b = round(rng.uniform(box[0], box[2] - size), 3), round(rng.uniform(box[1], max(box[1], box[3] - size)), 3)
    return [a, b, round(a + size, 3), round(b + size, 3)]


def polygon(box):
    a, b, c, d = box
    ring = [[a, b], [c, b], [c, d], [a, d], [a, b]]
    return {"type": "Polygon", "coordinates": [[corner[::-1] if ARGS.space == "geo" else corner for corner in ring]]}


def define(p, does, tail, **fields):
    path = f"/v1/partitions/{p}/{tail}"
    return OPS.get(path) or OPS.setdefault(path, note("op", key=path, p=p, does=does, **fields))


def batch(p, rows):
    return define(p, "save", f"batches/b{next(COUNTER)}", rows=rows)


def retraction(op):
    return define(op["p"], "retract", op["key"].split("/", 4)[4] + "/retract", rows=op["rows"], of=op["key"], load=op.get("load"))


def send(op, how=insist, kind="write", suffix="", **options):
    body = polygon(op["box"]) if op["does"] == "erase" else rows_of(op["rows"])
    method = "POST" if op["does"] == "retract" else "PUT"
    for _ in range(MAX_COUNTS_TRIED):
        event = how(kind, method, op["key"] + suffix, body, key=op["key"], **{"timeout": 3, **options})[0]
        if not (count := judge.unconfirmed_count(event)):
            break
        suffix = f"?expect={count}"
    return event


def new_load(p, rows, batch_rows):
    name, count = f"L{next(COUNTER)}", rows["count"]
    manifest = {"rows": count, "batchRows": batch_rows, "sha256": hashlib.sha256(rows_of(rows).astype(">f8").tobytes()).hexdigest()}
    key = f"/v1/partitions/{p}/loads/{name}"
    LOADS[key] = note("load", key=key, p=p, name=name, manifest=manifest)
    return LOADS[key], [define(p, "save", f"loads/{name}/batches/{n}", rows={**rows, "slice": [at, at + batch_rows]}, load=key)
                        for n, at in enumerate(range(0, count, batch_rows))]


def together(*tasks):
    with ThreadPoolExecutor(len(tasks)) as pool:
        return [future.result() for future in [pool.submit(task) for task in tasks]]


def in_lanes(task, items, least=1):
    """The recorder's own work on every partition or batch, `--lanes` at a time."""
    with ThreadPoolExecutor(max(least, ARGS.lanes)) as pool:
        return list(pool.map(task, items))


def ticker(rng, p):
    """Small batches at a steady rate, on few places, so that different batches share places. Some are repeated or contested."""
    op = batch(p, spec(rng, 1 if SETUP.tiny else rng.randint(1, 20), rng.choice([strip(p), box_in(random.Random(p), strip(p), 0.001)])))
    if rng.random() < 0.1:
        send(op, call, timeout=0.003)  # the client hangs up
    answer = together(lambda: send(op), lambda: send(op))[0] if rng.random() < 0.1 else send(op, timeout=1)
    if answer["status"] == 200 and rng.random() < 0.05:
        call("contest", "PUT", op["key"], rows_of(spec(rng, 3, AREA)), timeout=3)
    if rng.random() < 0.01 * ARGS.removals:
        send(retraction(op))
    time.sleep(0.4)


def roamer(rng):
    """A ticker for any partition, where there are too many for one each."""
    ticker(rng, rng.randrange(ARGS.partitions))


def patcher(rng):
    """Adds what decides a plan (a far drop, or a dense patch beside the area), or marked drops; then takes it back."""
    p, shape = rng.randrange(ARGS.partitions), rng.choice(["far", "patch", "patch", "marked"])
    op = batch(p, {"far": spec(rng, rng.randint(1, 3), box_in(rng, [37, -104, 45, -93], 0.5)),
                   "patch": spec(rng, ARGS.drops // 12, box_in(rng, [39.3, -100, 40.2, -97], 0.8)),
                   "marked": spec(rng, 5, box_in(rng, AREA, 0.2), marked=True)}[shape])
    send(op), STOP.wait(rng.uniform(0, 10) / ARGS.removals)
    send(retraction(op), call, "dry run", "?dryRun=true")
    if together(*[lambda: send(retraction(op))] * rng.choice([1, 2]))[0]["status"] == 200 and shape == "marked":
        MARKS[op["key"]] = now()
    send(op)  # a late copy


def eraser(rng):
    """Punches a hole, and fills it again. Two partitions are spared, so that their loads stay retractable after a restore."""
    STOP.wait(rng.uniform(0, 20) / ARGS.removals)
    p = rng.randrange(2, ARGS.partitions)
    box = box_in(rng, rng.choice([strip(p), [39.3, -100, 40.2, -97]]), rng.choice([0.05, 0.3, 0.5]))
    box = box_in(random.Random(p), strip(p), 0.001) if rng.random() < 0.15 else box
    box = [40, -100, 42, rng.choice([-98.5, -97])] if ARGS.drops < 50000 and rng.random() < 0.3 else box
    box = rng.choice([[30, -110, 50, -90], [30, -110, 50, -98], [41, -110, 50, -90]]) if SETUP.tiny else box
    ops = [define(q, "erase", f"erasures/e{next(COUNTER)}", box=box) for q in range(0 if SETUP.tiny else 2, ARGS.partitions) if ARGS.partitions <= MAX_TICKERS or abs(q - p) < 4]
    send(ops[0], call, "dry run", "?dryRun=true")
    removed = [send(op) for op in ops]
    call("contest", "PUT", ops[0]["key"], polygon([0, 0, 1, 1]), timeout=3)
    STOP.wait(rng.uniform(0, 6) / ARGS.removals)
    for op, reply in zip(ops, removed):
        if reply["status"] == 200 and reply["body"]["removed"] and box[0] >= AREA[0] and not SETUP.tiny:
            send(batch(op["p"], spec(rng, reply["body"]["removed"], box)))
        send(op)  # a late copy


def loader(rng):
    """Loads over HTTP: finished, left open, closed early, retracted when complete, or retracted while their batches arrive."""
    p = rng.randrange(ARGS.partitions)
    fate, size = rng.choice(["finish", "finish", "abandon", "close", "retract"] + ["race"] * (not SETUP.tiny)), 3 if SETUP.tiny else 300
    load, ops = new_load(p, spec(rng, rng.randint(size + 1, 4 * size), QUIET_AREA if fate == "race" else strip(p)), size)
    rng.shuffle(ops)
    insist("open", "PUT", load["key"], load["manifest"], key=load["key"], timeout=3)
    send(ops[0]), STOP.wait(rng.uniform(0, 3))
    if fate == "close":
        insist_at_revision("close", "POST", load["key"] + "/close", key=load["key"], timeout=3), STOP.wait(rng.uniform(0, 3))
        note("sending", keys=[ops[1]["key"]]), send(ops[1], call, "closed write")
        insist("open", "PUT", load["key"], load["manifest"], key=load["key"], timeout=3)
    if fate == "race":
        together(lambda: [send(op) for op in ops[1:]], lambda: [send(retraction(op)) for op in ops[::-1]])
    elif fate != "abandon":
        together(*[lambda op=op: send(op) for op in ops[1:]])
    if fate == "retract":
        for op in ops:
            STOP.wait(rng.uniform(0, 2)), send(retraction(op))
    if fate in ("race", "retract"):
        send(ops[-1])  # must be refused
    STOP.wait(rng.uniform(0, 3))


def by_command(ops, *arguments, **options):
    """Runs a command that sends these operations. If it succeeds, sending them again shows their versions."""
    note("sending", keys=[op["key"] for op in ops])
    done = command(*arguments, keys=[op["key"] for op in ops], **options)
    for op in ops * (done["code"] == 0):
        send(op)
    return done["code"]


def commander(rng):
    """`ingest` and `retract`, interrupted and repeated; `erase`; and `plan` with `verify`."""
    STOP.wait(rng.uniform(2, 8))
    p, task, place = rng.randrange(ARGS.partitions), rng.choice(["load", "load", "erase", "plan"]), SETUP.work / f"task{next(COUNTER)}"
    if task == "load" and not SETUP.tiny:
        rows, file = spec(rng, 70000, QUIET_AREA), place.with_suffix(".csv")
        load, ops = new_load(p, rows, 65536)
        np.savetxt(file, rows_of(rows), "%.4f", ",", header=judge.header_of(ARGS.space), comments="")
        options = [file, "--partition", p, "--load", load["name"], "--parallel", 1]
        by_command(ops, "ingest", *options, patience=rng.uniform(0.8, 2.5))
        if rng.random() < 0.6:
            by_command(ops, "ingest", *options)
        STOP.wait(rng.uniform(0, 4))
        if insist("open", "PUT", load["key"], load["manifest"], key=load["key"], timeout=3)[0]["status"] == 200:
            by_command(undo := list(map(retraction, ops)), "retract", *options, patience=rng.uniform(0.8, 2.5))
            if by_command(undo, "retract", *options) == 0 and rng.random() < 0.3:
                command("ingest", *options, must_fail=True)
            list(map(send, undo))
        file.unlink()
    elif task == "erase" and ARGS.seed % 3 == 0:
        box = box_in(rng, AREA, 0.15)
        place.write_text(json.dumps(polygon(box)))
        ops = [define(q, "erase", f"erasures/{place.name}", box=box) for q in range(ARGS.partitions)]
        by_command(ops, "erase", "--within", place, "--id", place.name), list(map(send, ops))
    elif task == "plan" and command("plan", "-k", 25, "--seconds", 2, "--out", place)["code"] == 0:
        command("verify", place), shutil.rmtree(place)


def marks_on_disk(keys, everywhere=False):
    """The files of the nodes that have a coordinate of these marked batches. Unless `everywhere`, only as a double, and not in a plan."""
    coordinates = [float(x) for key in keys for row in rows_of(OPS[key]["rows"]) for x in row[:2]]
    marks = [struct.pack(order + "d", x) for x in coordinates for order in "<>"] + [repr(x)[:14].encode() for x in coordinates] * everywhere
    found = []
    for file in (Path(folder, name) for node in NODES for folder, _, names in os.walk(node.dir) for name in names):
        with contextlib.suppress(OSError):
            if marks and (everywhere or "plans" not in file.parts) and any(map(file.read_bytes().__contains__, marks)):
                found.append(str(file.relative_to(SETUP.work)))
    return found


def given_again(key: str) -> bool:
    """Whether any other question took a place of this batch from a plan. One that is asked after a purge began may put it on the disks again."""
    questions = json.dumps([event["question"].get("from") for event in list(EVENTS) if event["kind"] == "question" and event["tag"] != GIVEN_MARKS.get(key)])
    return any(repr(float(row[0])) in questions for row in rows_of(OPS[key]["rows"]))


def purge(wait=40):
    by_area, keys, given = SETUP.launcher == ARGS.depot, list(MARKS)[-4:], list(GIVEN_MARKS)[-6:]
    done = command("purge", "--wait", wait)
    if done["code"] == 0:
        note("disks", since=done["start"], found=marks_on_disk(keys), marks=len(keys))
        if by_area:
            found = {key: marks_on_disk([key], everywhere=True) for key in keys + given}
            note("plan files", since=done["start"], found={key: files for key, files in found.items() if files and not given_again(key)}, marks=len(given))
    return done


def purger(rng):
    """Then it guesses at the rows of a few earlier batches, and retracts them, which the purge may have made impossible."""
    if not STOP.wait(rng.uniform(10, 50) / ARGS.removals):
        saved = {event["key"] for event in list(EVENTS) if event["kind"] == "write" and event["status"] == 200}
        plain = [op for op in map(OPS.get, sorted(saved)) if op["does"] == "save" and not op.get("load") and op["rows"]["count"] <= 20 and not op["rows"]["marked"]]
        purge()
        for op in rng.sample(plain, min(3, len(plain))):
            call("contest", "PUT", op["key"], rows_of(spec(rng, 3, AREA)), timeout=3), send(retraction(op))


def take_backup():
    folder = SETUP.work / f"backup{next(COUNTER)}"
    done = command("backup", "--out", folder)
    listing = json.loads((folder / "backup.json").read_text())["partitions"] if (folder / "backup.json").exists() else None
    cut = listing and [{**entry, "print": fingerprint(judge.table((folder / f"{entry['partition']}.csv").read_text()))} for entry in listing]
    loads = [json.loads(line) for file in folder.glob("*.loads") for line in file.read_text().splitlines()] if cut else []
    return note("backup", start=done["start"], code=done["code"], unchecked="the catalog did not answer" in done["output"], folder=folder.name, cut=cut, loads=loads)


def backer(rng):
    if not STOP.wait(rng.uniform(5, 25) / ARGS.removals):
        take_backup()
