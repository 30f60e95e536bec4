"""The command line: files in every format beside the faults, and then a restore, an interrupted `ingest` and the exit codes."""
import csv
import gzip
import json
import random
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

import drops
from exchanges import COMMANDS, COUNTER, STOP, call, command, expect, insist, note, now, require
from guards import ask_restored
from hard_rounds import replicas_of, until
from judge import QUIET_AREA
from ledgers import Event, added, fingerprint, rows_of
from manners import written
from nodes import ARGS, NODES, SETUP
from parquet import parquet
from planners import export
from rounds import cure, healthy, lose, revive, status
from unattended import WITNESS_MACHINES
from writers import hash_of, new_load, send, sparing_plans, spec

FORMS = ["csv", "gzip", "parquet", "piped", "directory", "columns", "partition column", "rejects"]
SAVED: list[tuple[int, list[Any], list[str]]] = []  # each file's partition, rows and options


def ingest(p: int, rows: list[Any], form: str, options: list[str], **about: Any) -> Event:
    with tempfile.TemporaryDirectory(dir=SETUP.work) as directory:
        folder, names, chosen = Path(directory), SETUP.towns.axes, ["--partition", p]
        more: list[Any]
        name, content, more = f"{p}.csv", drops.csv(names, rows), chosen if form == "piped" else []
        if form == "gzip":
            name, content = f"{name}.gz", gzip.compress(content)
        elif form == "parquet":
            name, content = f"{p}.parquet", parquet(names, rows)
        elif form == "columns":
            name, content = "renamed.csv", drops.csv([f"my_{axis}_" for axis in names], rows)
            more = [*chosen, "--columns", ",".join(f"{axis}=my_{axis}_" for axis in names)]
        elif form == "partition column":
            name, content, more = "all.csv", drops.csv(["region", *names], ((p, *row) for row in rows)), ["--partition-column", "region"]
        elif form == "rejects":
            content = drops.csv(names, [rows[0], ("NaN", *rows[0][1:]), rows[1], (1,), *rows[2:]])
            more = ["--rejects", folder / "bad.csv", "--max-rejects", 2]
        (folder / name).write_bytes(content)
        source = {"piped": "-", "directory": folder}.get(form, folder / name)
        done = command("ingest", source, *more, *options, piped=content.decode() if form == "piped" else "", **about)
        if form == "rejects" and done["code"] == 0:
            lines = sorted(int(row["line"]) for row in csv.DictReader((folder / "bad.csv").read_text().splitlines()))
            expect(lines == [3, 5], 109, f"the lines {lines} were set aside, and not 3 and 5")
        return done


def save(rng: random.Random, p: int, rows: list[Any], options: list[str]) -> None:
    """The first try is cut short. A load that was given no id is found by its hash."""
    start = now()
    for attempt, patience in enumerate([rng.uniform(0.3, 3), *[150] * 10]):
        if (done := ingest(p, rows, rng.choice(FORMS), options, patience=patience))["code"] == 0:
            break
    if expect(done["code"] == 0, 7, f"a good file was not saved in eleven tries: {done['output']}"):
        expect(attempt or f"Saved {len(rows)} new rows" in done["output"], 8, f"a new file of {len(rows)} rows gave: {done['output']}")
        recipe = {"places": rows, "count": len(rows)}
        names = options[1:] or [load["id"] for load in insist(None, "GET", f"/v1/loads?partition={p}&sha256={hash_of(recipe)}")[1]["loads"]]
        if expect(len(names) == 1, 7, f"one file made the loads {names}"):
            _, (op,) = new_load(p, recipe, 65536, names[0])
            note("sending", start=start, keys=done.setdefault("keys", [op["key"]])), send(op)
            SAVED.append((p, rows, options))


def ingester(rng: random.Random) -> None:
    """A file that counts twice, or a refused one that counts at all, also shows as a version that nothing made."""
    dice, p, towns = rng.random(), rng.randrange(ARGS.partitions), SETUP.towns
    rows, new_id = rng.choices(towns.addresses, k=300) + [towns.in_town(rng)], ["--load", f"day-{next(COUNTER)}"]
    if dice < 0.5 or not SAVED:
        save(rng, p, rows, new_id if dice < 0.25 or not SAVED else [])
    elif dice < 0.6:
        save(rng, *rng.choice(SAVED)[:2], new_id)
    elif dice < 0.75:
        p, old, options = rng.choice(SAVED)
        done = ingest(p, old, rng.choice(FORMS), options)
        expect(done["code"] != 0 or "No row was new" in done["output"], 8, f"a file that was sent again gave: {done['output']}")
    elif dice < 0.92:
        (p, old, options), far = rng.choice([file for file in SAVED if file[2]]), [towns.far(rng)]
        done = ingest(p, rng.choice([old + far, old[:150] + far + old[151:], old[:200], sorted(old)]), rng.choice(FORMS), options, bad_input=True)
        expect(done["code"] in (1, 2), 9, f"an edited file under its id gave exit code {done['code']}")
    else:
        done = ingest(p, rows + [("north", *rows[0][1:])], rng.choice(["csv", "gzip", "piped"]), [], bad_input=True)
        expect(done["code"] in (1, 2), 109, f"a file with a bad row gave exit code {done['code']}")
    STOP.wait(1.5)


def interrupt_once_drops_arrive(name: str, *arguments: Any) -> None:
    before = status().get("drops", 0)
    words = [SETUP.launcher, name, *map(str, arguments), "--url", NODES[0].url, *SETUP.access.options(name)]
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as first:
        COMMANDS.append(first)
        until(lambda: first.poll() is not None or status().get("drops", 0) > before, 60, 0.01)
        first.kill()


def expect_no_restore(what: str, *arguments: Any) -> None:
    done = command("restore", *arguments, bad_input=True)
    expect(done["code"] in (1, 2), 24, f"{what} gave exit code {done['code']}")


def restore_with_refusals(rng: random.Random, folder: Path) -> Event:
    """First the last file lacks a row, and not even those before it may be sent. Then it is interrupted, and resumed twice with a node dead."""
    last = folder / f"{ARGS.partitions - 1}.csv"
    whole = last.read_bytes()
    last.write_bytes(b"".join(whole.splitlines(keepends=True)[:-1]))
    expect_no_restore("a restore of a damaged backup", folder)
    expect(not status().get("drops"), 24, "a damaged backup left drops")
    last.write_bytes(whole)
    interrupt_once_drops_arrive("restore", folder)
    expect_no_restore("a second restore without --resume", folder)
    lose(rng, NODES[0], ways=["kill"])
    end = now() + 60
    while (done := command("restore", folder, "--resume"))["code"] == 1 and "wait until the cluster is healthy" in done["output"] and now() < end:
        time.sleep(1)
    done = command("restore", folder, "--resume") if done["code"] == 0 else done
    cure()
    return done


def plan(what: str, code: int, *options: Any) -> tuple[Event, Path]:
    folder = SETUP.work / f"plan{next(COUNTER)}"
    done = command("plan", "--seconds", 0.5, "--out", folder, *options, codes=[code])
    expect(done["code"] == code and (folder / "plan.json").exists() == (code in (0, 3)), 66, f"{what} gave exit code {done['code']}: {done['output']}")
    return done, folder


def round_verdicts(rng: random.Random) -> None:
    plan("bad usage", 2, "-k", 0)
    with sparing_plans():
        done, folder = plan("a complete plan", 0, "-k", 9)
        true = json.loads((folder / "plan.json").read_text()) if done["code"] == 0 else {}
        for field, scale in [("radius", 1), ("radius", 0.999), ("lowerBound", 1.5)] * bool(true):
            if scale != 1:
                forged = true | {field: true[field] * scale}
                (folder / "plan.json").write_text(json.dumps(forged | {"factor": forged["radius"] / forged["lowerBound"] * (1 + 1e-9)}))
            code = command("verify", folder)["code"]
            expect(code == (scale != 1), 48, f"with its {field} times {scale}, `verify` gave a plan exit code {code}")


def try_interrupted_ingest(rng: random.Random) -> None:
    """On the restored cluster, which has no other traffic."""
    def held() -> list[int]:
        return export(0, how=insist, kind="probe export")["print"]

    def listed() -> list[int]:
        return [load["savedRows"] for load in status()["openLoads"] if load["id"] == "big"]
    rows, before = np.tile(rows_of(spec(rng, 80_000, QUIET_AREA)), (10, 1)), held()
    file, options = written("big.csv", rows), ["--partition", 0, "--load", "big"]
    interrupt_once_drops_arrive("ingest", file, *options, "--parallel", 1)
    time.sleep(2)  # for the batch that was on its way
    saved = held()[0] - before[0]
    expect(listed() == [saved] * (saved < len(rows)), 79, f"{saved} rows of a load are saved, and the status lists {listed()}")
    if note("aim", reached=saved < len(rows), what="an ingest that was interrupted midway")["reached"]:
        done = command("ingest", written("grown.csv", np.vstack([rows, rows[:1]])), "--partition", 0)
        expect(done["code"] == 1, 9, f"a file that grew after the interruption gave exit code {done['code']}")
    for new in (len(rows) - saved, 0):
        done = command("ingest", file, *options)
        expect(done["code"] == 0 and re.findall(r"([\d,]+) new row", done["output"]) == [f"{new:,}"], 102, f"{new} rows were new, but: {done['output']}")
        expect(not listed() and held() == added([before, fingerprint(rows)]), 7, "a load that was sent again is open, or differs from its file")
    done = command("ingest", written("big.csv", np.roll(rows, 1, 0)), *options, bad_input=True)
    expect(done["code"] in (1, 2), 9, f"an edited file gave exit code {done['code']}")


def try_open_port() -> None:
    """Only in a network namespace of our own, where no other address exists."""
    port = ARGS.port + 600
    options = ["--dir", SETUP.work / "open", "--bind", "0.0.0.0", "--port", port, "--seeds", f"127.0.0.1:{port}",
               "--partitions", 1, "--single-copy", "--nodes", 1]
    if note("aim", reached=SETUP.cuts, what="a node that is told to listen everywhere")["reached"]:
        done = subprocess.run(["timeout", "30", SETUP.launcher, "node", *map(str, options)], capture_output=True, text=True)
        expect(done.returncode == 2 and "secret" in done.stderr, 83, f"with no secret, a node beyond loopback ended with {done.returncode}: {done.stderr}")


def delete_copies(rng: random.Random, copies: int) -> None:
    """Of partition 1. Returns once the others have recovered, and a repair has had its chance."""
    victims = rng.sample(replicas_of(status()["partitions"][1]), 3)
    lose(rng, *victims, ways=["kill"])
    for node in victims[:copies]:
        shutil.rmtree(node.dir / "groups/partition-1")
    revive(*victims)
    time.sleep(ARGS.repair_after + 10)
    until(lambda: sum(group["state"] == "healthy" for group in status()["partitions"]) >= ARGS.partitions - 1, 40)


def destroy_a_partition(rng: random.Random) -> None:
    """Beyond the fault model, so it comes last. With two copies gone, it may go on only where a witness vouches for the third, and then with
    every drop. Otherwise, and with all three gone, it must stay missing."""
    if not require(healthy(60), "a healthy cluster before a partition is destroyed"):
        return
    before = export(1, how=insist, kind="probe export")
    delete_copies(rng, copies := 2)
    if len(NODES) >= WITNESS_MACHINES and healthy(60):
        after = export(1, how=insist, kind="probe export")
        expect(all(after[field] == before[field] for field in ("version", "print")), 76, f"with two copies gone, {before} became {after}")
        delete_copies(rng, copies := 3)
    note("aim", reached=copies == 3, what="a partition with no copy left")
    reply = call(None, "PUT", "/v1/partitions/1/batches/after", rows_of(spec(rng, 1, QUIET_AREA)))[0]
    expect(reply["status"] == 503, 76, f"with {copies} copies gone, a batch got {reply['status']}")
    partial = ask_restored(allowPartial=True)
    expect(partial["status"] == 201 and partial["body"]["missing"] == [1], 76, f"with {copies} copies gone, a partial plan got {partial['body']}")
    refusal, _ = plan("a refusal", 1, "-k", 9)
    expect(re.search(r"partitions? \W?1\b", refusal["output"], re.IGNORECASE), 55, f"a refusal does not name partition 1: {refusal['output']}")
    done, folder = plan("a partial plan", 3, "-k", 9, "--allow-partial")
    expect(done["code"] != 3 or json.loads((folder / "plan.json").read_text())["missing"] == [1], 55, "a partial plan does not list partition 1")
