"""Unchanged nodes on loopback, which end with the case that started them."""
import atexit
import http.client
import json
import os
import signal
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np

ROOT = Path(__file__).resolve().parents[3]
DEPOT = os.environ.get("DEPOT", ROOT / "depot")
PORT = int(os.environ.get("PORT", 11400))
WORK = Path(os.environ["WORK"])
RECOVERY_SECONDS = 60  # Promised in docs/operate/failures.md.
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def until(condition, seconds=120):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.5)
    return result


def places(count, seed=0):
    return np.random.default_rng(seed).uniform([35, -105], [42, -90], (count, 2))


def square(lat, lon):
    corners = [[lon + x / 100, lat + y / 100] for x, y in [(-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1)]]
    return {"type": "Polygon", "coordinates": [corners]}


def batch(rows, days=None):
    body = b"DRP" + bytes([1 if days is None else 2, 2, 8]) + struct.pack("<I", len(rows)) + np.asarray(rows, "<f8").tobytes()
    return body if days is None else body + b"D\2" + np.asarray(days, "<u2").tobytes()


def spawn(*arguments, log="commands", launcher=DEPOT, **options):
    with open(WORK / f"{log}.log", "a") as out:
        process = subprocess.Popen([launcher, *map(str, arguments)], stdout=out, stderr=out, **options)
    atexit.register(process.wait)
    atexit.register(process.kill)
    return process


def depot(*arguments, **options):
    assert spawn(*arguments, **options).wait(900) == 0, arguments


class Node:
    def __init__(self, number, *options, jvm="-XX:MaxRAM=2g", launcher=DEPOT, seed_count=3):
        self.id, self.port, self.jvm, self.launcher = f"n{number}", PORT + 2 * number, jvm, launcher
        self.url, self.dir = f"http://127.0.0.1:{self.port}", WORK / self.id
        self.group = self.token = self.process = None
        seeds = ",".join(f"127.0.0.1:{PORT + 2 * seed}" for seed in range(seed_count))
        self.options = ["--dir", self.dir, "--id", self.id, "--machine", self.id, "--port", self.port, "--seeds", seeds, *options]

    def start(self, init=True):
        """On an empty directory it also sends `depot init`, which changes nothing if there is a cluster."""
        is_new = not (self.dir / "identity").exists()
        environment = {**os.environ, "DEPOT_JAVA_OPTIONS": self.jvm}
        self.process = spawn("node", *self.options, log=self.id, launcher=self.launcher, group=self.group, env=environment)
        if init and is_new:
            threading.Thread(target=self.init, args=(self.process,), daemon=True).start()

    def init(self, process):
        while process.poll() is None and self.call("POST", "/v1/admin/init", timeout=10)[0] in (0, 202, 412, 503):
            time.sleep(0.2)

    def log(self):
        return (WORK / f"{self.id}.log").read_text(errors="replace")

    def call(self, method, path, body=None, timeout=60):
        """The status, which is 0 if there was no reply, and the body. A node that asks for a revision gets it."""
        status, content = reply = self.call_once(method, path, body, timeout)
        return self.call_once(method, path, body, timeout, content["revision"]) if status == 428 else reply

    def call_once(self, method, path, body=None, timeout=60, revision=None):
        binary = isinstance(body, bytes)
        headers = {"Content-Type": "application/vnd.depot.drops" if binary else "application/json"}
        if revision is not None:
            headers["Depot-If-Revision"] = str(revision)
        if self.token:
            headers["Authorization"] = f"Bearer {self.token}"
        try:
            with closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)) as connection:
                connection.request(method, path, body if binary or body is None else json.dumps(body), headers)
                reply = connection.getresponse()
                content = reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        return reply.status, json.loads(content) if "json" in reply.headers.get("Content-Type", "") else content

    def insist(self, method, path, body=None):
        assert until(lambda: self.call(method, path, body)[0] == 200), self.call(method, path, body)

    def save(self, partition, name, rows, days=None):
        self.insist("PUT", f"/v1/partitions/{partition}/batches/{name}", batch(rows, days))

    def erase_and_purge(self, lat, lon):
        self.insist("PUT", "/v1/partitions/0/erasures/e", square(lat, lon))
        depot("purge", "--url", self.url)

    def plan(self, **question):
        return self.call("POST", "/v1/plans", question, question["seconds"] + 30)

    def status(self):
        code, body = self.call("GET", "/v1/status", timeout=10)
        return body if code == 200 else {}

    def settled(self, catalog_size=3):
        def look():
            status = self.status()
            return status.get("state") == "healthy" and status["safeToRestart"] and len(members(status["catalog"])) == catalog_size and status
        status = until(look, 240)
        assert status, self.status().get("problems")
        return status


def members(group):
    return [replica["node"] for replica in group["replicas"]]


def alike(count, partitions, *options, **more):
    return [Node(number, "--partitions", partitions, "--nodes", count, *options, **more) for number in range(count)]


def start(nodes):
    for node in nodes:
        node.start()


def formed(nodes, catalog_size=3):
    start(nodes)
    nodes[0].settled(catalog_size)
    for node in nodes:
        node.insist("GET", "/readyz")
    return nodes


def kill(nodes):
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait()


def unwritable(nodes, partitions, name, seconds):
    """How many of the partitions take no batch in that time, from writers that try the nodes in turn."""
    end = time.monotonic() + seconds

    def write(partition):
        path = f"/v1/partitions/{partition}/batches/{name}"
        turns = iter(range(partition, sys.maxsize))
        saved = until(lambda: nodes[next(turns) % len(nodes)].call("PUT", path, batch(places(10)), timeout=3)[0] == 200, seconds)
        return saved and time.monotonic() <= end
    with ThreadPoolExecutor(len(partitions)) as pool:
        count = list(pool.map(write, partitions)).count(False)
    assert all(node.process.poll() is None for node in nodes), "a node has ended"
    return count


def road_grid(side):
    """Imports a square grid of two-way roads, with ten steps from crossing to crossing. Returns the file and the vertices."""
    width = side * 10 + 1
    rows, columns = np.divmod(np.arange(width * width), width)
    ids = np.flatnonzero((rows % 10 == 0) | (columns % 10 == 0))
    rows, columns = rows[ids], columns[ids]
    vertices = np.round(np.c_[38 + 0.002 * rows, -100 + 0.002 * columns], 6)
    east, north = ids[(rows % 10 == 0) & (columns < width - 1)], ids[(columns % 10 == 0) & (rows < width - 1)]
    arcs = np.c_[np.r_[east, north], np.r_[east + 1, north + width], np.random.default_rng(1).integers(8, 30, len(east) + len(north))]
    np.savetxt(WORK / "vertices.csv", np.c_[ids, vertices], "%d,%.6f,%.6f", header="id,lat,lon", comments="")
    np.savetxt(WORK / "arcs.csv", np.r_[arcs, arcs[:, [1, 0, 2]]], "%d,%d,%d", header="from,to,seconds", comments="")
    depot("roads", "import", "--vertices", WORK / "vertices.csv", "--arcs", WORK / "arcs.csv", "--out", WORK / "grid.roads")
    return WORK / "grid.roads", vertices
