"""A cluster of real processes, known only through cluster.json and the HTTP API."""
import json
import os
import random
import signal
import subprocess
import time
from pathlib import Path

import access
from record import exchange

REPAIR_AFTER = 10


class Node:
    def __init__(self, entry, user):
        self.id, self.url, self.pid = entry["id"], entry["url"], entry["pid"]
        self.dir, self.log, self.command = Path(entry["dir"]), entry["log"], entry["command"]
        self.ports = [int(self.url.rsplit(":", 1)[1]), entry["raftPort"]]
        self.user = user
        self.child, self.options, self.started = None, [], 0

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
        self.started = time.time()
        self.dir.mkdir(exist_ok=True)
        if self.user:
            subprocess.run(["chown", "-R", str(self.user), self.dir], check=True)
        with open(self.log, "a") as log:
            # In a session of its own, a paused node is not hung up on when the shell that started us exits.
            self.child = subprocess.Popen(self.command + self.options, stdout=log, stderr=log, cwd=self.dir.parent,
                                          user=self.user, start_new_session=True)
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
    def __init__(self, depot, directory, first_user, repair_after=REPAIR_AFTER):
        """With a first user, each node runs as a user of its own, so that routing rules can tell them apart."""
        self.depot, self.dir, self.first_user, self.repair_after = depot, directory, first_user, repair_after
        self.nodes, self.access, self.problems = [], access.Access(), None

    def command(self, *arguments):
        return [str(word) for word in (self.depot, *arguments)]

    def client(self, name, *arguments, timeout=200, stdin=b""):
        """Runs a command that knows every node. It is killed, and has no exit code, once the timeout passes."""
        urls, done = ",".join(random.sample([node.url for node in self.nodes], len(self.nodes))), {"start": time.time()}
        try:
            ran = subprocess.run(self.command(name, *arguments, "--url", urls, *self.access.options(name)), input=stdin,
                                 capture_output=True, timeout=timeout)
            done.update(code=ran.returncode, output=(ran.stdout + ran.stderr).decode()[-500:])
        except subprocess.TimeoutExpired:
            done.update(code=None, output="")
        return done | {"end": time.time()}

    def admit(self, secrets):
        self.access = access.Access(secrets)
        access.by_url.update({node.url: self.access for node in self.nodes})

    def share_secrets(self):
        """With the nodes' own users."""
        if self.first_user:
            subprocess.run(["chmod", "-R", "a+rX", self.dir / "secrets"], check=True)

    def up(self, *options):
        try:
            subprocess.run(self.command("up", "--dir", self.dir, *options), check=True, stdout=subprocess.DEVNULL)
        finally:
            roster = self.dir / "cluster.json"
            entries = json.loads(roster.read_text())["nodes"] if roster.exists() else []
            known = len(self.nodes)
            for index, entry in enumerate(entries[known:], known):
                self.nodes.append(Node(entry, self.first_user and self.first_user + index))
        if (self.dir / "secrets").exists():
            self.admit(self.dir / "secrets")
            self.share_secrets()
        if self.first_user:
            kill(*self.nodes[known:])
            start(*self.nodes[known:])

    def found(self, nodes, partitions, space, secure=False):
        export = self.dir / "secrets" / "export-token"
        if secure:
            export.parent.mkdir(mode=0o700, parents=True)
            export.touch(mode=0o600)
            export.write_text(os.urandom(32).hex())
        self.up("--nodes", nodes, "--partitions", partitions, "--space", space, "--port", 0, *["--secure"] * secure,
                "--", "--repair-after", self.repair_after, *["--export-token-file", export.resolve()] * secure)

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
        self.problems = status and status["problems"]
        if not status or status["state"] != "healthy":
            return None
        if any(group["state"] != "healthy" for group in [status["catalog"], *status["partitions"]]):
            return None
        return status if all(exchange(node.url, "GET", "/readyz")["status"] == 200 for node in self.nodes) else None


class DistantNode:
    def __init__(self, url):
        self.id, self.url, self.started = None, url, None

    def alive(self):
        """It is not ours to start."""
        return True


class DistantCluster(Cluster):
    def __init__(self, depot, urls, secrets):
        super().__init__(depot, None, None)
        self.nodes = [DistantNode(url) for url in urls]
        self.admit(secrets)
        names = {node["url"]: node["id"] for node in (self.status() or {}).get("nodes", [])}
        for node in self.nodes:
            node.id = names.get(node.url, "unknown")
