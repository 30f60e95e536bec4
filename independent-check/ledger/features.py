"""Clients of weights, dates, covers, capacities and roads; more partitions; and verification in shares."""
import base64
import itertools
import json
import random
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy as np

import judge
from exchanges import COUNTER, EVERY_PARTITION, MARKS, STOP, call, command, expect, insist, note, now, require
from guards import ask
from hard_rounds import until
from judge import QUIET_AREA
from ledgers import UNDATED, Event, date_of, day_of, rows_of
from nodes import ARGS, NODES, SETUP
from procedures import recover, some_leader
from rounds import cure, lose, spoil
from writers import (RECENT_DAYS, batch, body_of, box_in, by_command, define, new_load, polygon, retraction, send, sparing_plans, spec, strip,
                     together)

MAP_NAME, MAP_AREA, MAP_STEP_DEGREES = "grid", [39.5, -100.5, 43.1, -96.5], 0.1
EXPIRED_MONTHS: list[str] = []
PERIODS = itertools.count(day_of("2024-01-01"), 3)


def add_road_map(rng: random.Random) -> None:
    """A grid whose streets take unequal times each way. The far drops are off it."""
    south, west, north, east = MAP_AREA
    cells = np.indices((round((north - south) / MAP_STEP_DEGREES) + 1, round((east - west) / MAP_STEP_DEGREES) + 1)).reshape(2, -1).T
    vertices, arcs, file = (SETUP.work / name for name in ("vertices.csv", "arcs.csv", "grid.roads"))
    vertices.write_text("id,lat,lon\n" + "".join(f"{n},{lat:.1f},{lon:.1f}\n" for n, (lat, lon) in enumerate(cells * MAP_STEP_DEGREES + [south, west])))
    pairs = np.argwhere(abs(cells[:, None] - cells).sum(2) == 1)
    arcs.write_text("from,to,seconds\n" + "".join(f"{tail},{head},{rng.uniform(300, 700):.3f}\n" for tail, head in pairs))
    subprocess.run([SETUP.launcher, "roads", "import", "--max-leg=8km", "--vertices", vertices, "--arcs", arcs, "--out", file], capture_output=True, check=True)
    note("road map", file=base64.b64encode(file.read_bytes()).decode())
    if require(command("roads", "add", file, "--name", MAP_NAME)["code"] == 0, "a road map"):
        expect(len(map_holders()) >= 2, 332, f"`roads add` ended with the map on {map_holders()}")


def map_holders() -> list[str]:
    content = (SETUP.work / "grid.roads").read_bytes()
    return [node.id for node in NODES if any(file.is_file() and content in file.read_bytes() for file in node.dir.glob("roads/**/*"))]


def round_map(rng: random.Random) -> None:
    """A planner loses its disk, and the map with it."""
    node = rng.choice([node for node in NODES if "planner" in node.roles])
    spoil(rng, node, ["empty"])
    recover(f"{node.id} was emptied")
    expect(until(lambda: node.id in map_holders(), 60), 332, f"{node.id} did not get the road map again")


def window(rng: random.Random) -> Event:
    first, last = sorted(rng.sample(range(RECENT_DAYS[0], RECENT_DAYS[1], 10), 2))
    choices: list[Event] = [{"since": date_of(first), "until": date_of(last)}, {"since": date_of(first)}, {"until": date_of(last)},
                            {"last": "45d", "until": date_of(last)}, {"months": [rng.randint(1, 6), rng.randint(7, 12)]}]
    return rng.choice(choices) | {"undated": rng.choice(["include", "exclude"])}


def question(rng: random.Random) -> Event:
    def places(count: int) -> list[Any]:
        return rows_of(spec(rng, count, [40, -100, 42.9, -97]) | {"seed": count}).tolist()
    styles: list[Event] = [
        window(rng), {"cover": rng.choice([0.9, 0.999])}, {"leaveOut": rng.choice([3, 500.5])}, {"capacity": rng.choice(["1.2x", "2x"])},
        {"capacity": "2x", "cover": 0.99}, *({"roads": MAP_NAME, "direction": direction, "offMap": "skip"} for direction in ("from", "to"))]
    q = rng.choice(styles) | {"k": rng.choice([5, 12]), "seconds": rng.choice([1, 2, 3]), "threads": 2, "epsilon": round(0.1 + next(COUNTER) * 1e-7, 7)}
    options: list[tuple[float, Event]] = [
        (0.3 * ("undated" not in q), window(rng)), (0.4, {"allowPartial": True}), (0.3, {"name": rng.choice("ab")}), (0.2, {"fixed": places(2)}),
        (0.2, {"sites": places(200)}), (0.15, {"within": polygon([40, -99.5, 41.5, -97])})]
    for chance, fields in options:
        q |= fields if rng.random() < chance else {}
    if not {"capacity", "fixed", "sites"} & set(q) and rng.random() < 0.3:
        del q["k"]
        q.update([rng.choice([("score", places(10)), ("radius", 5000 if "roads" in q else 60000)])])
    return q


def expiry(p: int, month: str) -> Event:
    return define(p, "expire", f"expiries/{month}", before=day_of(month))


def expect_refusal(p: int, days: list[int], what: str, promise: int, tail: str = "") -> None:
    path = f"/v1/partitions/{p}/{tail or f'batches/refused{next(COUNTER)}'}"
    call("guarded", "PUT", path, body_of(spec(random, 20, QUIET_AREA) | {"days": [days]}), timeout=3, sent=what, promise=promise, wanted=[409, 429])


def expirer(rng: random.Random) -> None:
    """Saves far drops of an old month, which decide the plans, and a batch on both sides of that month's end. Then the month expires."""
    old, month = (str(np.datetime64("2001-01") + len(EXPIRED_MONTHS) + step) for step in (0, 1))
    p, end = rng.randrange(ARGS.partitions), day_of(month)
    marked = batch(p, spec(rng, 5, box_in(rng, [43.5, -104, 45, -93], 0.5), marked=True) | {"days": [[day_of(old), end - 1]]})
    mixed = batch(p, spec(rng, 60, strip(p)) | {"days": [[end - 1, end], [UNDATED, UNDATED], RECENT_DAYS], "weighted": True})
    send(marked), send(mixed), STOP.wait(rng.uniform(2, 12) / ARGS.removals)
    with EVERY_PARTITION:
        ops = [expiry(each, month) for each in range(ARGS.partitions)]
        send(ops[p], call, "dry run", "?dryRun=true")
        if rng.random() < 0.5:
            by_command(ops, "expire", "--before", month)
        replies = list(map(send, ops))
        EXPIRED_MONTHS.append(month)
    if replies[p]["status"] == 200:
        MARKS[marked["key"]] = now()
        send(marked), send(mixed)  # late copies
        expect_refusal(p, [end - 1, end - 1], "a batch of an expired day", 319)
        if rng.random() < 0.5:
            send(retraction(mixed))
    call("guarded", "POST", "/v1/plans", {"k": 3, "seconds": 0, "since": "2026-08-01"}, keep=len,
         sent="no word on undated drops", promise=317, wanted=[422, 429])


def periodic_loader(rng: random.Random) -> None:
    """A load with a period keeps out one that shares a day with it, and a row of another day."""
    p, first = rng.randrange(2), next(PERIODS)
    load, (op,) = new_load(p, spec(rng, 20, QUIET_AREA) | {"days": [[first, first + 2]]}, 20)
    load["manifest"]["period"] = f"{date_of(first)}..{date_of(first + 2)}"
    if expect(insist("open", "PUT", load["key"], load["manifest"], key=load["key"], timeout=3)[0]["status"] != 409, 318, "the next period was refused"):
        expect_refusal(p, [first + 3, first + 3], "a row outside its load's period", 318, f"loads/{load['name']}/batches/0")
        send(op), STOP.wait(rng.uniform(2, 8))
        overlapping = load["manifest"] | {"sha256": "0" * 64, "period": f"{date_of(first + 2)}..{date_of(first + 2)}"}
        call("guarded", "PUT", load["key"] + "-again", overlapping, timeout=3, sent="a period that overlaps", promise=318, wanted=[409, 429])


def round_grow(rng: random.Random) -> None:
    """A partition is added while a leader fails. The command may be interrupted."""
    def counted() -> bool:
        reply, body = call(None, "GET", "/v1/partitions?confirmed=true", timeout=3)
        return reply["status"] == 200 and body["partitions"] == total

    def strike() -> None:
        time.sleep(delay)
        lose(rng, victim)
        time.sleep(4)
        cure()
    with EVERY_PARTITION:
        total, victim, delay, patience = ARGS.partitions + 1, some_leader(rng), rng.uniform(0.5, 3), rng.choice([3, 150, 150])
        note("growing", total=total)
        inherited = [expiry(total - 1, month) for month in EXPIRED_MONTHS[-1:]]  # Such a partition begins at version 1.
        for op in inherited:
            note("sending", keys=[op["key"]])
        done = together(lambda: command("admin", "add-partitions", 1, patience=patience), strike)[0]
        if done["code"] != 0:
            note("aim", reached=bool(until(counted, 20)), what="a growth that the cluster finished alone")
            insist("admin", "POST", f"/v1/admin/partitions?total={total}", timeout=5, seconds=60)
        if expect(done["code"] == 0 or until(counted, 60), 325, f"there are not {total} partitions 60 s after the fault"):
            note("grown", total=total, start=done["end"] if done["code"] == 0 else now())
            for op in inherited:
                expect_refusal(total - 1, [op["before"] - 1] * 2, "an expired day, to a new partition", 326)
                send(op)
            replies = [send(batch(total - 1, spec(rng, 50, judge.AREA)), node=node, seconds=60)["status"] for node in NODES]
            expect(set(replies) == {200}, 325, f"through each node, the new partition answered {replies}")
            ARGS.partitions = total
            ask({"k": 5}, victim)


def round_shares(rng: random.Random) -> None:
    """A plan is verified in three shares, with a node lost between them. Then the shares or the plan are spoilt, in one way after another."""
    def join(what: str, spoil_copy: Any, code: int = 1) -> None:
        shutil.rmtree(copy := SETUP.work / "joined", ignore_errors=True)
        spoil_copy(shutil.copytree(folder, copy) / "shares/2-of-3.share")
        done = command("verify", copy, "--join")
        expect(done["code"] == code, 335, f"a join with {what} gave exit code {done['code']}: {done['output']}")

    def share(plan: Path, index: int) -> bool:
        """The documents say to run a share again if it fails."""
        end = now() + 40
        while (done := command("verify", plan, "--share", f"{index}/3"))["code"] != 0 and now() < end:
            time.sleep(1)
        return expect(done["code"] == 0, 336, f"share {index} failed for 40 s: {done['output']}")

    def flip(file: Path) -> None:
        content = bytearray(file.read_bytes())
        content[rng.randrange(len(content))] ^= 1
        file.write_bytes(content)

    def flatter(file: Path) -> None:
        plan = json.loads((file := file.parent.with_name("plan.json")).read_text())
        file.write_text(json.dumps(plan | {"radius": plan["radius"] * 0.999}))
    folder, other = (SETUP.work / f"shares{next(COUNTER)}" for _ in range(2))
    with sparing_plans():
        if not expect(all(command("plan", "-k", 12, "--seconds", 1, "--out", out)["code"] == 0 for out in (other, folder)), 74, "no plan, with no fault"):
            return
        whole = share(other, 2) and share(folder, 1)
        lose(rng, some_leader(rng), ways=["kill", "pause"])
        whole = whole and share(folder, 2)
        recover("a node was lost between two shares")
        if whole and share(folder, 3):
            join("every share", lambda file: None, 0)
            join("a share missing", Path.unlink)
            join("a share twice", lambda file: shutil.copytree(folder / "shares", file.parent / "again", ignore=shutil.ignore_patterns("[13]-*")))
            join("a flipped bit", flip)
            join("another plan's share", lambda file: shutil.copy(other / "shares" / file.name, file))
            join("a false radius", flatter)
