"""Promises that need no fault, tried once each beside the usual traffic."""
import csv
import gzip
import importlib
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import judge
from exchanges import COUNTER, PLANS, call, command, expect, insist, note, now
from hard_rounds import DAY, until
from judge import QUIET_AREA, rows_of
from nights import restart_planners
from nodes import ARGS, NODES, SETUP
from planners import keep_plan
from writers import batch, by_command, new_load, polygon, send, spec, together

ALLOWED_AREA = [20, -160, 60, -80]


def node_options():
    """The nightly plan falls due before there is any drop, so it is refused at first."""
    (area := SETUP.work / "allowed.geojson").write_text(json.dumps(polygon(ALLOWED_AREA)))
    return ["--allowed-area", area, "--nightly-at", time.strftime("%H:%M UTC", time.gmtime()), "--nightly-question", json.dumps({"k": 7, "seconds": 1, "name": "nightly"})]


def written(name, rows):
    np.savetxt(file := SETUP.work / name, rows, "%.4f", ",", header=judge.header_of(ARGS.space), comments="")
    return file


def over_files(*arguments):
    return subprocess.run([SETUP.launcher, *map(str, arguments)], capture_output=True, text=True, timeout=120)


def try_allowed_area(rng):
    """A drop that got in would also show as a version that nothing made."""
    rows = rows_of(spec(rng, 70000, QUIET_AREA))
    rows[-1, 0] = ALLOWED_AREA[2] + 0.0001
    for node in NODES:
        reply = insist("attack", "PUT", f"/v1/partitions/0/batches/outside{next(COUNTER)}", rows[-3:], node, seconds=20)[0]
        expect(reply["status"] == 400, 26, f"a drop outside the allowed area got {reply['status']} from {node.id}")
    done = command("ingest", written("outside.csv", rows), "--partition", 0, "--load", "outside", bad_input=True)
    expect(done["code"] in (1, 2), 26, f"a file with a drop outside the allowed area gave exit code {done['code']}")


def try_retracting_a_stranger(rng):
    """The judge knows of no retraction here, so it would also see any drop that went."""
    load, ops = new_load(0, rows := spec(rng, 100, QUIET_AREA), 65536)
    saved, never_saved = written("0.csv", rows_of(rows)), written("1.csv", rows_of(spec(rng, 100, QUIET_AREA)))
    by_command(ops, "ingest", saved, "--load", load["name"])
    done = command("retract", saved, never_saved, "--load", load["name"], bad_input=True)
    listed = insist(None, "GET", f"/v1/loads?partition=0&id={load['name']}", seconds=20)[1]["loads"]
    expect(done["code"] in (1, 2) and [(entry["state"], entry["savedRows"]) for entry in listed] == [("complete", 100)], 19,
           f"retracting a load and a file that is none gave exit code {done['code']}, and left {listed}")


def try_python(rng):
    """Two clients send one load at once, and one sends it again."""
    sys.path.insert(0, str(Path(SETUP.launcher).parent / "python/src"))
    cluster = importlib.import_module("depot").Cluster
    load, ops = new_load(1, rows := spec(rng, 70000, QUIET_AREA), 65536)

    def ingest():
        return cluster([node.url for node in rng.sample(NODES, len(NODES))]).ingest(rows_of(rows), partition=1, load=load["name"])
    note("sending", keys=[op["key"] for op in ops])
    new = [*together(ingest, ingest), ingest()]
    expect(sum(new) == 70000 and not new[-1], 7, f"three Python clients each sent one load of 70,000 rows, and call {new} new")
    expect(all(send(op)["headers"].get("Idempotent-Replayed") for op in ops), 114, "the Python client returned with a batch unsaved")


def try_other_sites(rng):
    node, question = rng.choice(NODES), {"k": 3, "seconds": 0}
    for headers in [{"Origin": "https://elsewhere.example"}, {"Origin": "null"}, {"Host": "elsewhere.example"}]:
        for method, path, body in [("POST", "/v1/plans", question), ("GET", "/v1/partitions/0/drops", None), ("POST", f"/v1/admin/nodes/{node.id}/activate", None)]:
            reply = call("attack", method, path, body, node, headers, keep=len)[0]
            expect(reply["status"] == 403, 87, f"{method} {path} with {headers} got {reply['status']}")
    call("ask", "POST", "/v1/plans", question, node, keep=keep_plan, tag=0)

    def unlogged():
        lines = "".join(line for each in NODES for line in open(each.log) if "AccessLog" in line)
        return [words for words in ("POST /v1/plans answered", "/retract", "/drops", "refused with 403") if words not in lines]
    expect(until(lambda: not unlogged(), 15), 87, f"the access log lacks {unlogged()}")


def try_locating_a_drop(rng):
    lat, lon = rows_of(SETUP.control["rows"])[0]
    reply, picture = insist(None, "GET", f"/v1/density?box={lat - 1e-6},{lon - 1e-6},{lat + 1e-6},{lon + 1e-6}", seconds=20)
    expect(reply["status"] == 200 and picture["side"] >= 1 / 1024, 88, f"the density about one drop is {str(picture)[:200]}")


def try_early_stop(rng):
    start, question = now(), {"k": 5, "seconds": 40, "factor": 1.9, "threads": 1}
    reply, plan = call("ask", "POST", "/v1/plans", question, keep=keep_plan, tag=0, timeout=60)
    expect(reply["status"] == 201 and plan["factor"] <= 1.9 and plan["question"]["threads"] == 1 and now() - start < 20, 47,
           f"{question} got {reply['status']} after {now() - start:.0f} s")


def try_flood(rng):
    """Slow syncs make 400 batches wait at once. Each is saved or refused, and the judge counts every drop."""
    ops = [batch(2, spec(rng, 1, QUIET_AREA)) for _ in range(400)]
    note("fault", way="cut", nodes=[node.id for node in NODES])
    for node in NODES:
        node.delay_syncs(1)
    with ThreadPoolExecutor(len(ops)) as pool:
        statuses = list(pool.map(lambda op: send(op, call, node=NODES[0], timeout=30)["status"], ops))
    for node in NODES:
        node.delay_syncs(0)
    note("aim", reached=429 in statuses, what="more batches than a partition takes")
    expect(200 in statuses and set(statuses) <= {200, 429}, 100, f"a flood of batches got {sorted(set(statuses))}")


def try_files(rng):
    rows = rows_of(spec(rng, 3000, QUIET_AREA))
    drops, out = written("drops.csv", rows), SETUP.work / "of-files"
    text, quick = drops.read_bytes(), ["-k", 5, "--seconds", 0]
    (link := SETUP.work / "link.csv").symlink_to(drops)
    over_files("plan", drops, *quick, "--out", out), over_files("assign", out, drops, "--out", assigned := SETUP.work / "assigned.csv")
    sites, told = json.loads((out / "plan.json").read_text())["sites"], list(csv.DictReader(assigned.open()))
    distances, which = judge.nearest(rows, [site["at"] for site in sites], ARGS.space)
    expect([int(row["site"]) for row in told] == [sites[index]["id"] for index in which] and np.allclose([float(row["distance"]) for row in told], distances, 1e-5, 0.1),
           46, "`assign` gave a row the wrong site or distance")
    over_files("plan", drops, *quick, "--from", out, "--max-moved", 0, "--out", again := SETUP.work / "of-files-again")
    later = json.loads((again / "plan.json").read_text())["sites"]
    kept = [sites[index]["id"] for index in judge.nearest([site["at"] for site in later], [site["at"] for site in sites], ARGS.space)[1]]
    expect([site["id"] for site in later] == kept, 46, "sites that stayed changed their ids")
    for arguments in (["plan", drops, *quick, "--rejects", link, "--out", again], ["assign", out, drops, "--out", link], ["plan", out / "sites.csv", *quick, "--out", out]):
        done = over_files(*arguments)
        expect(done.returncode == 2 and drops.read_bytes() == text, 108, f"{arguments} gave exit code {done.returncode}")
    for promise, name, content, options in [
        (109, "cut.csv.gz", gzip.compress(text)[:-20], ["--rejects", SETUP.work / "rejects.csv"]), (109, "cut.csv", text[:-4], []),
        (110, "thousands.csv", b'x,y\n"1,234",5\n2,3\n', []), (110, "quote.csv", b'lat,lon,note\n1,2,"a\n3,4,b\n5,6,c"\n', []),
    ]:
        (file := SETUP.work / name).write_bytes(content)
        done = over_files("plan", file, *quick, *options, "--out", again)
        expect(done.returncode == 2 and name in done.stderr, promise, f"{name} gave exit code {done.returncode}: {done.stderr[-300:]}")


def try_nights(rng):
    """The first night is asked again, and the second comes when every clock is a day ahead. No third comes when they go back."""
    def nights():
        reply, body = call(None, "GET", "/v1/plans?name=nightly", timeout=5)
        seen.update(plan["id"] for plan in (body["plans"] if reply["status"] == 200 else []))
        return len(seen)
    seen = {number for number, plan in list(PLANS.items()) if plan.get("name") == "nightly"}
    expect(until(nights, 150) == 1, 67, f"the first night, which was refused at first, has the plans {seen}")
    fault = note("fault", way="clock", nodes=[node.id for node in NODES], offset=DAY)
    for node in NODES:
        node.offset_clock(DAY)
    restart_planners(rng, nights, 1)
    until(lambda: nights() > 1, 90), time.sleep(5)
    for node in NODES:
        node.offset_clock(0)
    fault["end"] = now()
    expect(not until(lambda: nights() > 2, 10) and len(seen) == 2, 67, f"two nights have the plans {seen}")


def try_expiry():
    for plan in [plan for plan in list(PLANS.values()) if plan.get("name")][:1] * bool(ARGS.retention):
        gone = until(lambda: call("fetch", "GET", f"/v1/plans/{plan['id']}", keep=keep_plan)[0]["status"] == 410, ARGS.retention + 60, 1)
        expect(gone, 53, f"plan {plan['id']} was still there a minute after its retention period")


def round_manners(rng):
    for attempt in (try_nights, try_allowed_area, try_retracting_a_stranger, try_python, try_other_sites, try_locating_a_drop, try_early_stop, try_files, try_flood):
        attempt(rng)
    try_expiry()
