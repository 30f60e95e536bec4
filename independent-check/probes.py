"""Probes with one right answer: the empty cluster, the API's limits, and the commands."""
import json
import re
import shutil
import subprocess
import time
from collections import Counter

from cluster import REPAIR_AFTER, kill, start
from drops import csv, encode
from planners import read_drops
from record import digest, exchange


def empty_cluster(cluster, record, writers, planners, random):
    def status(method, path, body=None, media="text/csv"):
        return record.call("probe", cluster.any_url(), method, path, body, {"Content-Type": media}, 30)["status"]

    names, drop = writers.drops.axes, writers.drops.addresses[0]
    one, batches = csv(names, [drop]), "/v1/partitions/0/batches/"
    media, too_many = encode("integers", names, [(0,) * len(names)] * 1_000_001)
    for what, wanted, got in [
        ("latest, before any plan", 404, status("GET", "/v1/plans/latest")),
        ("a plan that does not exist", 404, status("GET", "/v1/plans/99")),
        ("a plan of no drops", 422, status("POST", "/v1/plans", '{"k": 1, "seconds": 0}', "application/json")),
        ("k of 0", 400, status("POST", "/v1/plans", '{"k": 0}', "application/json")),
        ("an unknown field", 400, status("POST", "/v1/plans", '{"k": 1, "kay": 1}', "application/json")),
        ("no such partition", 404, status("PUT", f"/v1/partitions/{writers.partitions + 1}/batches/a", one)),
        ("an empty batch", 400, status("PUT", batches + "a", csv(names, []))),
        ("an id of 257 characters", 400, status("PUT", batches + "a" * 257, one)),
        ("an unknown media type", 415, status("PUT", batches + "a", one, "image/png")),
        ("a million and one drops", 413, status("PUT", batches + "a", too_many, media)),
    ]:
        record.expect("H2", what, wanted, got)
    for partition in (0, 1):
        writers.resolve(writers.new_batch(partition, "a" * 256, writers.drops.addresses[:3] * 2), random)
    for name in ("2027/01/04", "50%", "a;b", "a;c", "a\\b", "中" * 256):
        writers.resolve(writers.new_batch(2, name, [drop]), random)
    for k in (2, 3, 4):
        for one_round in (False, True):
            planners.post(planners.question(k=k, seconds=0, oneRound=one_round))


def partition_destroyed(cluster, record, status, drops, copies):
    """Beyond the fault model, so it comes last: the partition must stay missing, not start again with less."""
    victims = [cluster.named(replica["node"]) for replica in status["partitions"][1]["replicas"]]
    kill(*victims)
    for node in victims[:copies]:
        shutil.rmtree(node.dir / "groups/partition-1")
    start(*victims)
    time.sleep(REPAIR_AFTER + 10)
    url = cluster.any_url()
    put = record.call("probe", url, "PUT", "/v1/partitions/1/batches/after", csv(drops.axes, drops.addresses[:1]),
                      {"Content-Type": "text/csv"}, 30)
    record.expect("F3", f"a batch, with {copies} copies gone", 503, put["status"], put["body"])
    plan = record.call("probe", url, "POST", "/v1/plans", '{"k": 3, "seconds": 0, "allowPartial": true}', timeout=30)
    record.expect("F3", f"what a plan misses, with {copies} copies gone", [1],
                  plan["body"].get("missing") if plan["status"] else None)


class Commands:
    """These come after the archive has been read, since `ingest` chooses batches that the record cannot name."""

    def __init__(self, cluster, record, directory):
        self.cluster, self.record, self.dir = cluster, record, directory
        self.asked = 0

    @property
    def url(self):
        return self.cluster.nodes[self.asked].url

    def command(self, name, *arguments):
        return self.cluster.command(name, *arguments, "--url", self.url, *self.cluster.access.options(name))

    def run(self, promise, what, wanted, *arguments):
        done = subprocess.run(self.command(*arguments), capture_output=True, text=True)
        self.record.expect(promise, what, wanted, done.returncode, done.stdout + done.stderr)
        return done

    def plan(self, what, wanted, folder, *options):
        return self.run("C1", what, wanted, "plan", "-k", 9, "--seconds", 0.5, "--out", self.dir / folder, *options)

    def plan_and_verify(self):
        if self.plan("a complete plan", 0, "whole").returncode:
            return
        self.run("C2", "verify of a true plan", 0, "verify", self.dir / "whole")
        for field, scale in [("radius", 0.999), ("lowerBound", 1.5)]:
            forged = shutil.copytree(self.dir / "whole", self.dir / f"forged-{field}")
            plan = json.loads((forged / "plan.json").read_text())
            plan[field] *= scale
            plan["factor"] = plan["radius"] / plan["lowerBound"] * (1 + 1e-9)
            (forged / "plan.json").write_text(json.dumps(plan))
            self.run("C2", f"verify of a forged {field}", 1, "verify", forged)
        self.run("C1", "bad usage", 2, "plan", "-k", 0, "--out", self.dir / "none")

    def interrupted_ingest(self, drops, partition, random):
        """Into the partition that has stayed empty. The first run is killed once some of it is saved."""
        rows = random.choices([drops.in_town(random) for _ in range(90_000)], k=800_000)
        file = self.dir / f"{partition}.csv"
        file.write_bytes(csv(drops.axes, rows))
        first = subprocess.Popen(self.command("ingest", file, "--load", "big", "--parallel", 1),
                                 stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while first.poll() is None and not self.saved(partition):
            time.sleep(0.01)
        first.kill()
        first.wait()
        time.sleep(2)  # For the batch that was on its way.
        saved = sum(read_drops(self.url, partition)[1].values())
        self.record.note("interrupted", saved=saved, of=len(rows))
        unfinished = [{"partition": partition, "id": "big", "rows": len(rows), "savedRows": saved}] * (saved < len(rows))
        self.record.expect("C3", "the status's open loads", unfinished, self.open_loads(partition))
        if unfinished:
            file.write_bytes(csv(drops.axes, rows + [drops.far(random)]))
            self.run("C3", "ingest of a file that grew after the interruption", 1, "ingest", file)
            file.write_bytes(csv(drops.axes, rows))
        for turn, new in (("second", len(rows) - saved), ("third", 0)):
            done = self.run("C3", f"the {turn} ingest", 0, "ingest", file, "--load", "big")
            self.record.expect("C3", f"the new rows of the {turn} ingest", [f"{new:,}"], re.findall(r"([\d,]+) new row", done.stdout))
            self.record.expect("C3", f"the open loads after the {turn} ingest", [], self.open_loads(partition))
            self.record.expect("C3", f"the drops after the {turn} ingest", digest(Counter(rows)),
                               digest(read_drops(self.url, partition)[1]))
        file.write_bytes(csv(drops.axes, rows[:100] + [drops.far(random)] + rows[101:]))
        done = subprocess.run(self.command("ingest", file, "--load", "big"), capture_output=True, text=True)
        self.record.expect("C3", "ingest of an edited file fails", True, done.returncode in (1, 2), done.stderr)
        file.unlink()

    def open_port_needs_a_secret(self):
        command = self.cluster.command("node", "--dir", self.dir / "open", "--bind", "0.0.0.0", "--port", 7490,
                                       "--seeds", "127.0.0.1:7490", "--partitions", 1, "--single-copy", "--nodes", 1)
        done = subprocess.run(["timeout", "30", *command], capture_output=True, text=True)
        self.record.expect("S4", "a node without a secret refuses to listen beyond loopback", [2, True],
                           [done.returncode, "secret" in done.stderr], done.stderr)

    def open_loads(self, partition):
        return [load for load in exchange(self.url, "GET", "/v1/status")["body"]["openLoads"] if load["partition"] == partition]

    def saved(self, partition):
        return exchange(self.url, "GET", "/v1/status")["body"]["partitions"][partition].get("drops", 0)

    def one_surviving_replica(self, status):
        """Two replicas of a partition at rest go, but not every planner, nor the node that is asked. The third has every batch."""
        planners = {node["id"] for node in status["nodes"] if "planner" in node["roles"]}
        names = sorted((replica["node"] for replica in status["partitions"][0]["replicas"]), key=planners.__contains__)
        victims = [self.cluster.named(name) for name in names[:2]]
        self.asked = next(index for index, node in enumerate(self.cluster.nodes) if node not in victims)
        kill(*victims)
        if self.plan("a plan from one replica", 0, "survivor").returncode == 0:
            covered = json.loads((self.dir / "survivor/plan.json").read_text())["partitions"]
            self.record.expect("C1", "what a plan from one replica covers", versions_and_drops(status["partitions"]), versions_and_drops(covered))
            self.run("C2", "verify of a plan from one replica", 0, "verify", self.dir / "survivor")
        start(*victims)

    def unavailable_partition(self):
        """After `partition_destroyed`."""
        refusal = self.plan("a refusal", 1, "refused")
        self.record.expect("C1", "the refusal names partition 1", True, bool(re.search(r"\b1\b", refusal.stderr)), refusal.stderr)
        self.record.expect("C1", "a refusal writes no plan", False, (self.dir / "refused/plan.json").exists())
        if self.plan("a partial plan", 3, "partial", "--allow-partial").returncode == 3:
            missing = json.loads((self.dir / "partial/plan.json").read_text())["missing"]
            self.record.expect("C1", "the partial plan lists partition 1", [1], missing)


def versions_and_drops(partitions):
    return [[entry["partition"], entry["version"], entry["drops"]] for entry in partitions]
