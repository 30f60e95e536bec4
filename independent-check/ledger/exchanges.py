"""The record, and the requests and commands that go into it."""
import http.client
import itertools
import json
import os
import random
import re
import struct
import subprocess
import threading
import time
from urllib.parse import urlsplit

import numpy as np

from nodes import NODES, SETUP

now = time.time
EVENTS, OPS, LOADS, MARKS, PLANS = [], {}, {}, {}, {}
GIVEN_MARKS = {}  # removed batches whose places a question gave, each with the tag of that question
COMMANDS = []  # every process of a command, so that none outlives the run
STOP, OVER, COUNTER = threading.Event(), threading.Event(), itertools.count(1)
BUSY = threading.Event()  # While it is clear, the clients begin nothing new.
SPARING = threading.Event()  # While it is set, no plan is deleted and no purge begins.
PURGING, EVERY_PARTITION = threading.Lock(), threading.Lock()  # The second keeps their number fixed.


def note(kind, **fields):
    EVENTS.append(event := {"kind": kind, "start": now(), "end": now(), **fields})
    return event


def expect(holds, promise, text):
    """A check that only the recorder can make. `text` says what is wrong if it fails."""
    note("expect", holds=bool(holds), promise=promise, text=text)
    return holds


def require(holds, what):
    """Without this a rule would check nothing, so the check itself fails."""
    if not holds:
        note("recorder failed", trace=f"it lacked {what}")
    return holds


def packed(rows: np.ndarray, weights: np.ndarray | None = None, days: np.ndarray | None = None) -> bytes:
    more = (b"" if weights is None else b"W\4" + weights.astype("<i4").tobytes()) + (b"" if days is None else b"D\2" + days.astype("<u2").tobytes())
    return b"DRP" + bytes([2 if more else 1, rows.shape[1], 8]) + struct.pack("<I", len(rows)) + rows.tobytes() + more


def call(kind, method, path, body=None, node=None, headers=None, timeout=30, keep=lambda body: body, context=None, **about):
    """One exchange, recorded unless `kind` is None. Status 0 is no reply. A header of None is not sent. Returns the event and the whole body."""
    node, headers = node or random.choice(NODES), SETUP.access.headers(method, path) | (headers or {})
    if "DEPOT_TOKEN" in os.environ:
        headers.setdefault("Authorization", f"Bearer {os.environ['DEPOT_TOKEN']}")
    body = packed(body) if isinstance(body, np.ndarray) else body
    if isinstance(body, bytes) and body.startswith(b"DRP"):
        headers["Content-Type"] = "application/vnd.depot.drops"
    elif body is not None and not isinstance(body, bytes):
        headers["Content-Type"], body = "application/json", json.dumps(body)
    event = {"kind": kind, "node": node.id, "method": method, "path": path, "start": now(), "status": 0, "headers": {}, **about}
    host, answer = urlsplit(node.url).netloc, None
    connection = (http.client.HTTPSConnection(host, timeout=timeout, context=context or SETUP.access.context) if node.url.startswith("https")
                  else http.client.HTTPConnection(host, timeout=timeout))
    try:
        connection.request(method, path, body, {name: value for name, value in headers.items() if value})
        reply = connection.getresponse()
        answer, end = reply.read().decode(), now()
        event.update(status=reply.status, end=end, headers={k: v for k, v in reply.getheaders() if k not in ("Date", "Content-Length")})
        answer = json.loads(answer) if answer and "json" in reply.getheader("Content-Type", "") else answer
    except (OSError, http.client.HTTPException) as error:
        event.update(end=now(), error=type(error).__name__)
    finally:
        connection.close()
    event["body"] = keep(answer) if 200 <= event["status"] < 300 else answer
    if kind:
        EVENTS.append(event)
    return event, answer


def unsure(event):
    return event["status"] in (0, 408, 429) or event["status"] >= 500


def insist(*arguments, seconds=200, **options):
    """Asks one node after another until the answer is definite."""
    end = now() + seconds
    while unsure((result := call(*arguments, **options))[0]) and now() < end and not OVER.is_set():
        time.sleep(0.2)
    return result


def command(name, *arguments, patience=150, nodes=None, piped="", **about):
    """Runs a command against every node's URL, and kills it once `patience` is over."""
    urls, event = ",".join(node.url for node in nodes or random.sample(NODES, len(NODES))), {"start": now(), "patience": patience}
    with subprocess.Popen([SETUP.launcher, name, *map(str, arguments), "--url", urls, *SETUP.access.options(name)],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        COMMANDS.append(process)
        try:
            output = "".join(process.communicate(piped, timeout=patience))
            event.update(code=process.returncode, output=output[-1500:], withdrew=[int(number) for listed in re.findall(r"Withdrew the plans \[(.*)]", output) for number in listed.split(",")])
        except subprocess.TimeoutExpired:
            process.kill()
            event.update(code=None, output="")
    return note("command", name=name, arguments=list(map(str, arguments)), **event, **about)
