"""A cluster of real processes, known only through cluster.json and the HTTP API."""
import json
import os
import random
import signal
import subprocess
import time
from pathlib import Path

from record import exchange

REPAIR_AFTER = 10


class Node:
    def __init__(self, entry, user):
        self.id, self.url, self.pid = entry["id"], entry["url"], entry["pid"]
        self.dir, self.log, self.command = Path(entry["dir"]), entry["log"], entry["command"]
        self.ports = [int(self.url.rsplit(":", 1)[1]), entry["raftPort"]]
        self.user = user
        self.child = None

    def alive(self):
        if self.child:
            return self.child.poll() is None
        try:
            threads = Path(f"/proc/{self.pid}/task").iterdir()
            return any((thread / "stat").read_text().rsplit(")", 1)[1].split()[0] != "Z" for thread in threads)
        except (FileNotFoundError, ProcessLookupError):
            return Path(f"/proc/{self.pid}").exists()

    def send(self, number):
        if self.alive():
            os.kill(self.pid, number)

    def start(self):
        if self.alive():
            return
        self.dir.mkdir(exist_ok=True)
        if self.user:
            subprocess.run(["chown", "-R", str(self.user), self.dir], check=True)
        with open(self.log, "a") as log:
            # In a session of its own, a paused node is not hung up on when the shell that started us exits.
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log, cwd=self.dir.parent, user=self.user,
                                          start_new_session=True)
        self.pid = self.child.pid


def kill(*nodes):
    for node in nodes:
        node.send(signal.SIGKILL)
    while any(node.alive() for node in nodes):
        time.sleep(0.02)


def start(*nodes):
    for node in nodes:
        node.start()


class Cluster:
    def __init__(self, depot, directory, first_user):
        """With a first user, each node runs as a user of its own, so that routing rules can tell them apart."""
        self.depot, self.dir, self.first_user = depot, directory, first_user
        self.nodes = []

    def command(self, *arguments):
        return [str(word) for word in (self.depot, *arguments)]

    def up(self, *options):
        try:
            subprocess.run(self.command("up", "--dir", self.dir, *options), check=True, stdout=subprocess.DEVNULL)
        finally:
            roster = self.dir / "cluster.json"
            entries = json.loads(roster.read_text())["nodes"] if roster.exists() else []
            known = len(self.nodes)
            for index, entry in enumerate(entries[known:], known):
                self.nodes.append(Node(entry, self.first_user and self.first_user + index))
        if self.first_user:
            kill(*self.nodes[known:])
            start(*self.nodes[known:])

    def found(self, nodes, partitions, space):
        self.up("--nodes", nodes, "--partitions", partitions, "--space", space, "--port", 0,
                "--", "--repair-after", REPAIR_AFTER)

    def any_url(self):
        return random.choice(self.nodes).url

    def named(self, name):
        return next(node for node in self.nodes if node.id == name)

    def status(self):
        reply = exchange(self.any_url(), "GET", "/v1/status")
        return reply["body"] if reply["status"] == 200 else None

    def healthy_status(self):
        """The status, if every group is whole and at rest and every node says that it is ready."""
        status = self.status()
        if not status or status["state"] != "healthy":
            return None
        if any(group["state"] != "healthy" for group in [status["catalog"], *status["partitions"]]):
            return None
        return status if all(exchange(node.url, "GET", "/readyz")["status"] == 200 for node in self.nodes) else None
