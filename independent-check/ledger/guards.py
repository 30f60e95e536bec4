"""Callers whom the cluster must turn away or keep apart, a planner that is cut off, and partitions that must count as missing."""
import json
import os
import random
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy as np

import judge
from exchanges import COUNTER, EVENTS, GIVEN_MARKS, PLANS, STOP, call, command, expect, insist, note, now, require
from hard_rounds import replicas_of, until
from judge import QUIET_AREA, rows_of
from nodes import ARGS, NODES, SETUP, Node
from planners import export, keep_plan
from rounds import cure, cut, healthy, lose, others, revive, status
from writers import batch, box_in, by_command, define, new_load, polygon, retraction, send, spec

SECRET, READ_TOKEN, READABLE_NAME = "secret-of-the-independent-check-0001", "read-token-of-the-independent-check", "a"
OTHER_IDENTITY = "01900000-0000-7000-8000-000000000001"
PRIVATE_AREA = [42.2, -99.9, 42.45, -99.1]  # beside the usual drops, so that a polygon there stays empty
CUT_OFF_SECONDS = 18
Event = dict[str, Any]


def use_tokens() -> None:
    """The usual clients have the secret, which opens everything."""
    os.environ.update(DEPOT_SECRET=SECRET, DEPOT_TOKEN=SECRET, DEPOT_READ_TOKEN=READ_TOKEN)
    SETUP.node_options += ["--readable-name", READABLE_NAME]


def ask(fields: dict[str, Any], node: Node | None = None, headers: dict[str, str] | None = None) -> Event:
    question = {"seconds": 0, "epsilon": round(0.1 + next(COUNTER) * 1e-7, 7), **fields}
    tag = note("question", tag=question["epsilon"], question=question, manner="plain")["tag"]
    return call("ask", "POST", "/v1/plans", question, node, headers, keep=keep_plan, tag=tag, timeout=question["seconds"] + 20)[0]


def forgetter(rng: random.Random) -> None:
    """Saves a few addresses, gives them in a question, and removes them. The next purge must leave them in no file."""
    p, box = rng.randrange(2, ARGS.partitions), box_in(rng, PRIVATE_AREA, 0.02)
    op = batch(p, spec(rng, 3, box, marked=True))
    if send(op)["status"] != 200:
        return
    places = rows_of(op["rows"]).tolist()
    lat, lon = places[0][:2]
    given: Any = rng.choice([{"score": places}, {"k": 11, "fixed": places}, {"k": 11, "from": places}, {"k": 2, "sites": places},
                             {"k": 11, "exclude": polygon([lat, lon, 42.55, -99.0])}])
    reply = ask(given, headers={"Prefer": "respond-async"} if rng.random() < 0.5 else None)
    removal = rng.choice([retraction, lambda _: define(p, "erase", f"erasures/e{next(COUNTER)}", box=box)])(op)
    if send(removal)["status"] == 200 and reply["status"] in (201, 202):
        GIVEN_MARKS[op["key"]] = reply["tag"]
    STOP.wait(rng.uniform(8, 24) / ARGS.removals)


def stranger(rng: random.Random) -> None:
    """Names another cluster, or a condition that fails. Whatever it did change would also show as a version or a deletion that nothing made."""
    if STOP.wait(0.5) or SETUP.launcher != ARGS.depot:
        return
    partition, plan = f"/v1/partitions/{rng.randrange(ARGS.partitions)}", f"/v1/plans/{rng.choice(list(PLANS) or [1])}"
    method, path, body = rng.choice([
        ("PUT", f"{partition}/batches/stranger{next(COUNTER)}", rows_of(spec(rng, 2, QUIET_AREA))), ("DELETE", plan, None),
        ("PUT", f"{partition}/erasures/stranger{next(COUNTER)}", polygon(judge.AREA)), ("POST", "/v1/plans", {"k": 3, "seconds": 0}),
        ("GET", "/v1/partitions", None)])
    cases = [({"Depot-Identity": OTHER_IDENTITY}, 301, [421]), ({"If-Match": '"1"'}, 311, [412] + [404, 410] * (method == "DELETE"))]
    if method == "GET":
        cases += [({"Depot-Identity": SETUP.identity}, 301, [200]), ({"Depot-Identity": "*"}, 301, [200]), ({"If-Match": "*"}, 311, [200])]
    if "/batches/" in path:
        cases += [({"If-Match": "*"}, 311, [412])]
    headers, promise, wanted = rng.choice(cases)
    call("guarded", method, path, body, headers=headers, timeout=5, keep=len, sent=headers, promise=promise, wanted=wanted)


def peeker(rng: random.Random) -> None:
    """Has only the read token. Each reply is kept as the plans that it shows."""
    if STOP.wait(0.2):
        return
    token = {"Authorization": f"Bearer {READ_TOKEN}"}
    if rng.random() < 0.1:
        reply, body = call(None, "GET", "/v1/requests", headers=token, timeout=5)
        expect(reply["status"] != 200 or not body["requests"], 309, f"with no schedule, the read token was shown the requests {body}")
    number, name = rng.choice(list(PLANS)[-12:] or [1]), rng.choice(["", "?name=a", "?name=b"])
    file = rng.choice(["", "", "/sites.csv", "/sites.geojson", "/certificate.csv", "/candidate-sites.csv", "/curve.csv", "?k=5"])
    path = rng.choice([f"/v1/plans/{number}{file}"] * 3 + [f"/v1/plans{name}", f"/v1/plans/latest{name}", f"/v1/plans/latest/sites.csv{name}"])
    reply, body = call(None, "GET", path, headers=token, timeout=5, keep=len)
    located = reply["headers"].get("Content-Location", path).split("?")[0].split("/")[3:4]
    shown = [] if reply["status"] != 200 else [plan["id"] for plan in body["plans"]] if not located else [
        body["id"] if located == ["latest"] else int(located[0])]
    EVENTS.append(reply | {"kind": "peek", "shown": shown, "wanted": number if path.startswith(f"/v1/plans/{number}") else None})


def round_stranded(rng: random.Random) -> None:
    """Each planner in turn cannot call the others' API, or only that of one partition's replicas. All can call it."""
    for planner in [node for node in NODES if "planner" in node.roles] * SETUP.cuts:
        groups = [replicas_of(group) for group in status()["partitions"] if planner not in replicas_of(group)]
        if not note("aim", reached=bool(groups), what="a planner that is cut off from a partition", needed=True)["reached"]:
            continue
        callees = rng.choice([others(planner), rng.choice(groups)])
        start = note("fault", way="cut", nodes=[planner.id], to=[node.id for node in callees], ports=["port"])["start"]
        cut([planner], callees, ["port"])
        told = False
        while now() < start + CUT_OFF_SECONDS:
            ask({"k": 5, "seconds": 1, "allowPartial": rng.random() < 0.5}, rng.choice(others(planner)))
            told = told or call(None, "GET", "/readyz", node=planner, timeout=2)[0]["status"] == 503
        note("aim", reached=told, what="a cut-off planner that said so")
        note("stranded", start=start, nodes=[node.id for node in others(planner)])
        cure()
        expect(healthy(60), 71, f"not healthy 60 s after {planner.id} could call the others again")


def round_stale(rng: random.Random) -> None:
    """The first of the URLs that `ingest` is given leads to another cluster, and one of the others to a node that is away."""
    folder = SETUP.work / f"other{next(COUNTER)}"
    options = ["--nodes", 1, "--single-copy", "--partitions", ARGS.partitions, "--space", ARGS.space, "--port", ARGS.port + 500]
    try:
        subprocess.run([SETUP.launcher, "up", "--dir", folder, *map(str, options)], capture_output=True, check=True)
        stale = Node(json.loads((folder / "cluster.json").read_text())["nodes"][0], len(NODES))
        lose(rng, rng.choice(NODES), ways=["kill", "pause"])
        for urls, more, code in [([stale, *NODES], [], 0), ([stale, *NODES], ["--identity", SETUP.identity], 0), ([stale], ["--identity", SETUP.identity], 1)]:
            p, rows, file = rng.randrange(ARGS.partitions), spec(rng, 500, QUIET_AREA), folder / "drops.csv"
            load, ops = new_load(p, rows, 65536)
            np.savetxt(file, rows_of(rows), "%.4f", ",", header=judge.header_of(ARGS.space), comments="")
            arguments = ["ingest", file, "--partition", p, "--load", load["name"], *more]
            done = command(*arguments, nodes=urls)["code"] if code else by_command(ops, *arguments, nodes=urls)
            strayed = status([stale]).get("drops")
            expect(done == code and strayed == 0, 302, f"`ingest` {more} with {len(urls)} URLs exited with {done}, and the other cluster has {strayed} drops")
    finally:
        subprocess.run([SETUP.launcher, "down", "--dir", folder], capture_output=True)


def ask_restored(**fields: Any) -> Event:
    """The restored cluster's plans are kept apart from the first one's."""
    def keep(plan: dict[str, Any]) -> dict[str, Any]:
        return {field: plan[field] for field in ("id", "complete", "missing", "partitions")} | {"sites": [site["id"] for site in plan["sites"]]}
    return insist("restored ask", "POST", "/v1/plans", {"k": 3, "seconds": 0, **fields}, keep=keep, seconds=0, timeout=15)[0]


def restore_watcher(rng: random.Random) -> None:
    ask_restored(allowPartial=rng.random() < 0.5)
    time.sleep(0.05)


def try_old_identity() -> None:
    for node in NODES:
        insist("guarded", "PUT", "/v1/partitions/0/batches/late", rows_of(spec(random, 1, QUIET_AREA)), node, {"Depot-Identity": SETUP.identity},
               seconds=20, sent={"Depot-Identity": SETUP.identity}, promise=301, wanted=[421])


def expect_missing(partitions: list[int], cause: str, promise: int) -> None:
    """Of a cluster whose nodes all run."""
    state = status()
    listed = {p for entry in state.get("missing", []) if entry["cause"] == cause for p in entry["partitions"]}
    expect(state["state"] == "degraded" and listed >= set(partitions), promise, f"with a {cause} in {partitions}, the status is {state['state']}: {listed}")
    refused, partial = ask_restored(), ask_restored(allowPartial=True)
    expect(refused["status"] == 503 and set(refused["body"].get("missing", [])) == listed, promise, f"with a {cause} in {listed}, a plan got {refused['body']}")
    expect(partial["status"] == 201 and set(partial["body"]["missing"]) == listed or partial["status"] in (422, 503) and cause == "restore", promise,
           f"with a {cause} in {listed}, a partial plan got {partial['body']}")
    for p in partitions:
        page = insist(None, "GET", f"/v1/partitions/{p}/drops", keep=len, seconds=20)[0]
        expect(page["status"] == 409, promise, f"with a {cause} in it, the export of partition {p} got {page['status']}")
    done = command("backup", "--out", folder := SETUP.work / f"backup{next(COUNTER)}")
    expect(done["code"] == 1 and not (folder / "backup.json").exists(), promise, f"with a {cause} in {partitions}, a backup exited with {done['code']}")


def is_whole_but_for_a_restore() -> bool:
    """A restore keeps the status `degraded`. It must be the only problem."""
    state = status()
    restoring = [entry for entry in state.get("missing", []) if entry["cause"] == "restore"]
    return (state["state"] == ("degraded" if restoring else "healthy") and len(state["problems"]) == len(restoring)
            and all(group["state"] == "healthy" for group in [state["catalog"], *state["partitions"]])
            and all(call(None, "GET", "/readyz", node=node, timeout=2)[0]["status"] == 200 for node in NODES))


def try_unfinished_restore() -> None:
    loads = insist(None, "GET", "/v1/loads?state=open", seconds=20)[1].get("loads", [])
    if partitions := [load["partition"] for load in loads if load["id"].startswith("restore-")]:
        expect_missing(partitions, "restore", 303)


def lose_a_planned_batch(rng: random.Random) -> None:
    """Beyond the fault model, so it comes last: all three replicas of a partition go back to before a batch that a plan covered."""
    def while_all_are_down(change: Any) -> None:
        for node in NODES:
            node.kill()
        for node in holders:
            change(node.dir, node.dir.with_suffix(".before"))
        revive(*NODES)

    def files(disk: Path) -> list[Path]:
        return [*disk.glob(f"groups/partition-{p}"), *disk.glob(f"partitions/{p}-*")]

    def copy(source: Path, target: Path) -> None:
        for folder in files(target):
            shutil.rmtree(folder)
        for folder in files(source):
            shutil.copytree(folder, target / folder.relative_to(source))

    def save(name: str) -> Event:
        """Each name has a drop of its own: a version that is used again for the same drops is no loss."""
        return insist(None, "PUT", f"/v1/partitions/{p}/batches/{name}", rows_of(spec(random.Random(name), 1, QUIET_AREA)), timeout=3, seconds=60)[0]
    p = rng.randrange(ARGS.partitions)
    if not require(healthy(60), "a healthy cluster before the loss"):
        return
    holders = replicas_of(status()["partitions"][p])
    while_all_are_down(copy)
    if not expect(healthy(60), 71, "not healthy 60 s after a power cut"):
        return
    lost, planned = save("lost"), ask_restored()
    if not require(lost["status"] == 200 and planned["status"] == 201 and holders and set(holders) == set(replicas_of(status()["partitions"][p])),
                   "a planned batch to lose"):
        return
    while_all_are_down(lambda disk, before: copy(before, disk))
    start, later = now(), []
    for index in range(3):
        later.append(save(f"later{index}"))
        ask_restored(allowPartial=index == 1)
    expect(all(reply["status"] == 200 for reply in later), 304, f"after a loss, batches got {[reply['status'] for reply in later]}")
    until(lambda: all(group["state"] == "healthy" for group in status()["partitions"] or [{"state": None}]), 60)
    command("admin", "accept-loss", bad_input=True)
    expect_missing([p], "loss", 304)
    note("loss", start=start, p=p)
    done = command("admin", "accept-loss", "--accept-risk")
    again = [save("lost"), save("later0")]
    expect(done["code"] == 0 and healthy(60) and [reply["headers"].get("Idempotent-Replayed") for reply in again] == [None, "true"], 305,
           f"accept-loss exited with {done['code']}, and a lost and a kept batch then got {[reply['headers'] for reply in again]}")
    whole, before = ask_restored(), planned["body"]["partitions"][p]
    after = whole["body"]["partitions"][p] if whole["status"] == 201 else {"version": 0}
    held = export(p, how=insist, kind="probe export")
    expect(after["version"] > before["version"] and held and after["drops"] == held["print"][0] == before["drops"] + len(later), 305,
           f"the partition was {before} before the loss, took {len(later)} more drops, and is {after} after its acceptance")
