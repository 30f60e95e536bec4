"""What users run beside the cluster: `depot verify --url`, the Java library, and the Java and Python clients."""
import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import judge
from exchanges import COMMANDS, command, expect, insist, note
from hard_rounds import replicas_of, until
from judge import QUIET_AREA, rows_of
from manners import written
from nodes import ARGS, HERE, NODES, SETUP
from rounds import cure, healthy, lose, status
from writers import batch, new_load, polygon, send, spec

SAFE_JIT = ["-XX:+UnlockDiagnosticVMOptions", "-XX:-ReduceAllocationMerges"]
PYTHON_SENDER = """
import sys, time, numpy
sys.path.insert(0, sys.argv[1])
import depot
cluster = depot.Cluster(sys.argv[2].split(","))
for line in sys.stdin:
    load, file = line.split()
    print(cluster.ingest(numpy.loadtxt(file, delimiter=",", skiprows=1), partition=0, load=load), flush=True)
    time.sleep(0.3)
"""


def round_verify(rng):
    """Each forgery is one that the drops alone cannot show."""
    def verify(folder, *options):
        return command("verify", folder, *options, bad_input=True)

    def forged(change):
        shutil.copytree(true, copy := SETUP.work / "forged", dirs_exist_ok=True)
        change(changed := json.loads(json.dumps(plan)))
        (copy / "plan.json").write_text(json.dumps(changed))
        return copy
    true, area = SETUP.work / "true", SETUP.work / "area.geojson"
    if not expect(command("plan", "-k", 5, "--seconds", 1, "--out", true)["code"] == 0, 74, "`depot plan` failed with no fault"):
        return
    plan = json.loads((true / "plan.json").read_text())
    area.write_text(json.dumps(polygon(QUIET_AREA)))
    outcomes = {"a true plan": verify(forged(lambda plan: None), "--sites", "anywhere")["code"] == 0}
    for what, change in {"another plan's id": lambda plan: plan.update(id=plan["id"] - 1), "an id that no plan has": lambda plan: plan.update(id=10 ** 6),
                         "a false digest": lambda plan: plan["partitions"][0].update(digest="0" * 16),
                         "a later time of issue": lambda plan: plan.update(issuedAt=plan["publishedAt"])}.items():
        outcomes[what] = verify(forged(change))["code"] == 1
    for options in (["--sites", "drops"], ["--only", 0], ["--within", area], ["--exclude", area], ["--fixed", written("fixed.csv", rows_of(spec(rng, 2, QUIET_AREA)))]):
        outcomes[f"a plan that was not asked with {options[0]}"] = verify(true, *options)["code"] == 1
    deleted = insist("delete", "DELETE", f"/v1/plans/{plan['id']}", id=plan["id"], timeout=3, seconds=10)[0]
    if not note("aim", reached=deleted["status"] == 204, what="a plan that stayed in the archive while it was verified")["reached"]:
        del outcomes["a true plan"]
    outcomes["a deleted plan whose partitions have changed"] = verify(true)["code"] == 1
    for what, right in outcomes.items():
        expect(right, 107, f"`verify --url` misjudged {what}")


def java(*arguments):
    node = NODES[0].command
    return [node[0], *SAFE_JIT, "-cp", node[node.index("-jar") + 1], HERE / "Caller.java", *map(str, arguments)]


def round_library(rng):
    """The library's radius is recomputed, and its bound must not exceed the radius of a grid of sites."""
    rows = rows_of(spec(rng, 3000, QUIET_AREA))
    done = subprocess.run(java("solve", written("library.csv", rows)), capture_output=True, text=True, timeout=120)
    if expect(done.returncode == 0, 114, f"the library failed: {done.stderr[-500:]}"):
        (radius, bound, about_true, about_false), *sites = [list(map(float, line.split())) for line in done.stdout.splitlines()]
        true = judge.nearest(rows, sites, ARGS.space)[0].max()
        expect(len(sites) == 4 and true * (1 - 1e-9) <= radius <= true * (1 + 1e-6), 114, f"the library's radius is {radius}, truly {true}")
        a, b, c, d = QUIET_AREA
        grid = judge.nearest(rows, [[lat, lon] for lat in np.linspace(a, c, 5)[1::2] for lon in np.linspace(b, d, 5)[1::2]], ARGS.space)[0].max()
        expect(radius / 2.1 <= bound <= min(radius, grid), 114, f"the library's bound is {bound}, with a radius of {radius}; a grid of sites reaches {grid}")
        expect(not about_true and about_false, 114, f"`KCenter.verify` found {about_true} false statements in a true plan, and {about_false} with a drop moved far away")


def round_clients(rng):
    """Both clients send to one partition while its leader freezes, and then while the next dies. Neither may fail, and the judge counts every drop."""
    urls, ops = ",".join(node.url for node in NODES), [batch(0, spec(rng, 50, QUIET_AREA)) for _ in range(60)]
    loads = [new_load(0, spec(rng, 50, QUIET_AREA), 65536) for _ in range(60)]
    note("sending", keys=[op["key"] for op in ops] + [op["key"] for _, (op,) in loads])
    senders = {"Java": (java("save", urls), [(op["key"].rsplit("/", 1)[1], op) for op in ops]),
               "Python": ([sys.executable, "-c", PYTHON_SENDER, Path(SETUP.launcher).parent / "python/src", urls], [(load["name"], op) for load, (op,) in loads])}
    processes = {}
    for client, (program, work) in senders.items():
        (orders := SETUP.work / client).write_text("".join(f"{name} {written(name + '.csv', rows_of(op['rows']))}\n" for name, op in work))
        with open(orders) as source, open(orders.with_suffix(".out"), "w") as output:
            processes[client] = subprocess.Popen(program, stdin=source, stdout=output, stderr=subprocess.PIPE, text=True)
    COMMANDS.extend(processes.values())
    until(lambda: (SETUP.work / "Java.out").stat().st_size or processes["Java"].poll() is not None, 60)
    for way in ("pause", "kill"):
        lose(rng, replicas_of(status()["partitions"][0])[0], ways=[way]), time.sleep(5), cure()
        note("aim", reached=all(process.poll() is None for process in processes.values()), what="a fault while both clients were sending")
        expect(healthy(60), 71, f"not healthy 60 s after a leader's {way}")
    for client, process in processes.items():
        errors = process.communicate(timeout=200)[1]
        told = (SETUP.work / f"{client}.out").read_text().split()
        expect(process.returncode == 0 and told == ["50"] * 60, 114, f"the {client} client ended with {process.returncode}, and says that it saved {told}: {errors[-500:]}")
        replayed = [send(op)["headers"].get("Idempotent-Replayed") for _, op in senders[client][1][:len(told)]]
        expect(all(replayed), 114, f"the {client} client returned with a batch unsaved")
