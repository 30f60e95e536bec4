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

import numpy as np

from nodes import NODES, SETUP

now = time.time
EVENTS, OPS, LOADS, MARKS, PLANS = [], {}, {}, {}, {}
GIVEN_MARKS = {}  # removed batches whose places a question gave, each with the tag of that question
COMMANDS = []  # every process of a command, so that none outlives the run
STOP, OVER, COUNTER = threading.Event(), threading.Event(), itertools.count(1)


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


def call(kind, method, path, body=None, node=None, headers=None, timeout=30, keep=lambda body: body, **about):
    """One exchange, recorded unless `kind` is None. Status 0 is no reply. Returns the event and the whole body.

    A node that asks for a revision gets it, within the same exchange.
    """
    node, headers = node or random.choice(NODES), dict(headers or {})
    if "DEPOT_TOKEN" in os.environ:
        headers.setdefault("Authorization", f"Bearer {os.environ['DEPOT_TOKEN']}")
    if isinstance(body, np.ndarray):
        headers["Content-Type"] = "application/vnd.depot.drops"
        body = b"DRP\1" + bytes([body.shape[1], 8]) + struct.pack("<I", len(body)) + body.tobytes()
    elif body is not None and not isinstance(body, bytes):
        headers["Content-Type"], body = "application/json", json.dumps(body)
    event = {"kind": kind, "node": node.id, "method": method, "path": path, "start": now(), "status": 0, "headers": {}, **about}
    connection, answer = http.client.HTTPConnection("127.0.0.1", node.port, timeout=timeout), None
    try:
        connection.request(method, path, body, headers)
        reply = connection.getresponse()
        event["asked for a revision"] = asked = reply.status == 428
        while asked and reply.status in (412, 428):
            connection.request(method, path, body, {**headers, "Depot-If-Revision": str(json.loads(reply.read())["revision"])})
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


def insist_at_revision(*arguments, **options):
    """The same for a change of a load that nobody else changes. Its late copies then do nothing."""
    revision = 0
    for _ in range(5):
        event, body = result = insist(*arguments, headers={"Depot-If-Revision": str(revision)}, **options)
        if event["status"] != 412:
            break
        revision = body["revision"]
    return result


def command(name, *arguments, patience=150, nodes=None, **about):
    """Runs a command against every node's URL, and kills it once `patience` is over."""
    urls, event = ",".join(node.url for node in nodes or random.sample(NODES, len(NODES))), {"start": now(), "patience": patience}
    with subprocess.Popen([SETUP.launcher, name, *map(str, arguments), "--url", urls], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        COMMANDS.append(process)
        try:
            output = "".join(process.communicate(timeout=patience))
            event.update(code=process.returncode, output=output[-1500:], withdrew=[int(number) for listed in re.findall(r"Withdrew the plans \[(.*)]", output) for number in listed.split(",")])
        except subprocess.TimeoutExpired:
            process.kill()
            event.update(code=None, output="")
    return note("command", name=name, arguments=list(map(str, arguments)), **event, **about)
