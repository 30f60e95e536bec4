"""What the clients share: the record, the ways to reach the cluster, and what they have done so far."""
import argparse
import http.client
import itertools
import json
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import world
from world import Event

from .cluster import Cluster, until


def is_settled(code: int) -> bool:
    return code in (200, 201) or 400 <= code < 500 and code not in (408, 429)


@dataclass
class Stream:
    p: int
    seed: int
    end: int = 0  # the source has the offsets below this
    stored: int = 0  # where its consumers resume


class Session:
    def __init__(self, options: argparse.Namespace, cluster: Cluster) -> None:
        self.options, self.cluster, self.nodes = options, cluster, cluster.nodes
        self.places = world.places(options.seed, options.places, options.region)
        self.era = 0  # the number of restores so far
        self.over, self.removing = False, True
        self.partitions, self.expired_months = world.FIRST_PARTITIONS, 0
        self.acknowledged: list[Event] = []  # the first acknowledgment of each change
        self.batches: list[Event] = []
        self.loads_to_retract: list[list[Event]] = []
        self.streams = [Stream(p, 10 * options.seed + number) for number, p in enumerate([0, 0, 2])]
        self.plans: list[Event] = []  # of the present cluster
        self.plan_ids: set[int] = set()  # of all
        self.asked: list[tuple[Event, str, Event]] = []  # questions, with their keys and plans
        self.backup_folder: Path | None = None
        self.last_restored_backup = 0  # the highest id in the store just after a restore
        self.flipped: Any = None  # the node whose disk may have damage that nobody has noticed
        self.numbers = itertools.count(1)
        self._record, self._lock = open(options.dir / "record.jsonl", "w"), threading.Lock()
        self._idle: dict[str, list[http.client.HTTPConnection]] = {}

    def note(self, **event: Any) -> None:
        line = json.dumps({"era": self.era, **event})
        with self._lock:
            print(line, file=self._record, flush=True)

    def rest(self, seconds: float) -> None:
        until(lambda: self.over, seconds, min(seconds, 0.2))

    def _exchange(self, node: Any, method: str, path: str, body: bytes | None, headers: Event, timeout: float) -> tuple[int, Event, Any]:
        """A status of 0 stands for no answer."""
        idle, token = self._idle.setdefault(node.id, []), self.cluster.environment.get("DEPOT_TOKEN")
        try:
            link = idle.pop()
        except IndexError:
            tls = self.cluster.tls
            link = http.client.HTTPSConnection("127.0.0.1", node.port, context=tls) if tls else http.client.HTTPConnection("127.0.0.1", node.port)
        link.timeout = timeout
        try:
            if link.sock:
                link.sock.settimeout(timeout)
            link.request(method, path, body, {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {}), **headers})
            reply = link.getresponse()
            head, data = {name.lower(): value for name, value in reply.getheaders() if name not in ("Date", "Cache-Control")}, reply.read()
        except (OSError, http.client.HTTPException) as error:
            link.close()
            return 0, {}, {"detail": repr(error)}
        idle.append(link)
        return reply.status, head, json.loads(data) if data and "json" in head.get("content-type", "") else {"packed": world.pack(data)}

    def send(self, what: Event, method: str, path: str, body: Any = None, headers: Event | None = None, node: Any = None, timeout: float = 6) -> Event:
        """Records the exchange together with `what`. It follows a demand for a revision, as depot's clients do."""
        chosen, headers, era, start = node or random.choice(self.nodes), headers or {}, self.era, time.time()
        body = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        code, head, reply = self._exchange(chosen, method, path, body, headers, timeout)
        if code in (412, 428) and "revision" in reply:
            self.note(kind="revision", path=path, t0=start, t1=time.time(), reply=reply)
            return self.send(what, method, path, body, {**headers, "Depot-If-Revision": str(reply["revision"])}, node, timeout)
        event = dict(what, era=era, t0=start, t1=time.time(), node=chosen.id, path=path, code=code, head=head, reply=reply)
        self.note(**event)
        return event

    def insist(self, attempt: Callable[[], Event], seconds: float = 200) -> Event:
        end = time.monotonic() + seconds
        while not is_settled((event := attempt())["code"]) and time.monotonic() < end:
            time.sleep(0.2)
        return event

    def get(self, what: Event, path: str, seconds: float = 200) -> Event:
        return self.insist(lambda: self.send(what, "GET", path), seconds)

    def command(self, what: Event, *words: Any, kill_after: float = 150) -> int:
        urls, start = ",".join(node.url for node in random.sample(self.nodes, len(self.nodes))), time.time()
        try:
            done = subprocess.run([self.options.depot, *map(str, words), "--url", urls], capture_output=True, text=True, timeout=kill_after,
                                  env=os.environ | self.cluster.environment)
            status, text = done.returncode, done.stdout + done.stderr
        except subprocess.TimeoutExpired:
            status, text = -9, "killed"
        self.note(kind="command", **what, words=list(map(str, words)), t0=start, t1=time.time(), exit=status, text=text)
        return status

    def each(self, work: Callable[[Any], Any], items: Iterable[Any]) -> None:
        threads = [threading.Thread(target=work, args=(item,), daemon=True) for item in items]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def status(self) -> Event:
        code, _, reply = self._exchange(random.choice(self.nodes), "GET", "/v1/status", None, {}, 5)
        return reply if code == 200 else {"state": "silent", "problems": [], "partitions": []}

    def becomes_healthy(self, seconds: float) -> bool:
        return until(lambda: self.status()["state"] == "healthy", seconds, 0.5)

    def confirmed_partitions(self) -> int:
        return self.get({"kind": "count"}, "/v1/partitions?confirmed=true")["reply"]["partitions"]

    def job(self, body: Event) -> Event:
        path = f"/v1/admin/backup-jobs/j{next(self.numbers)}"
        return self.insist(lambda: self.send({"kind": "job", "body": body}, "PUT", path, body))
