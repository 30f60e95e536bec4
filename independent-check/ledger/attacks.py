"""Hostile and clumsy callers. Each must get a clean refusal, change nothing, and shut nobody else out."""
import contextlib
import gzip
import hashlib
import json
import random
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import judge
from exchanges import COUNTER, LOADS, STOP, call, expect, insist, note, now, unsure
from judge import QUIET_AREA
from nodes import ARGS, NODES
from planners import export
from rounds import must_serve, others
from writers import batch, retraction, send, spec

REFUSED = (400, 404, 405, 409, 413, 414, 415, 422, 431)
TRY_LATER = (0, 408, 429, 503)  # a node may also hang up on a caller whom it refuses


def bad_requests(rng):
    """Each as (what it is, method, path, body, headers)."""
    p, header = rng.randrange(ARGS.partitions), judge.header_of(ARGS.space).encode()
    put, row = f"/v1/partitions/{p}/batches/hostile{next(COUNTER)}", b",".join([b"41"] * judge.axes_of(ARGS.space))
    csv, text = {"Content-Type": "text/csv"}, {"Content-Type": "application/json"}
    zipped, binary = {"Content-Encoding": "gzip"}, {"Content-Type": "application/vnd.depot.drops"}
    point = [41] * judge.axes_of(ARGS.space)
    named = {"score": [point] * 50000, "seconds": 5, "columns": {"fixed": {"n" * 45000: ["x"] * 50000}}}
    return [
        ("a header of 16,300 empty names", "PUT", put, gzip.compress(header + b"," * 16300 + b"\n"), csv | zipped),
        ("50,000 empty gzip members", "PUT", put, gzip.compress(b"") * 50000, csv | zipped),
        ("a gzip body that is cut short", "PUT", put, gzip.compress(header + (b"\n" + row) * 5000)[:-6], csv | zipped),
        ("40 MB from a small gzip body", "PUT", put, gzip.compress(header + b"\n" * 40_000_000, 1), csv | zipped),
        ("a bad row after good ones", "PUT", put, header + (b"\n" + row) * 100 + b"\n" + row.replace(b"41", b"NaN"), csv),
        ("a stray quote that swallows a row", "PUT", put, header + b",note\n" + row + b',"a\n' + row + b",b\n" + row + b',c"\n', csv),
        ("a count beyond its body", "PUT", put, b"DRP\1" + bytes([len(point), 8]) + b"\xff\xff\xff\x7f" + bytes(32), binary),
        ("deep nesting", "POST", "/v1/plans", b'{"k": 1, "fixed": ' + b"[" * 100000, text),
        ("a huge k", "POST", "/v1/plans", b'{"k": 99999999999}', text),
        ("a column's name of 45,000 characters", "POST", "/v1/plans", gzip.compress(json.dumps(named).encode()), text | zipped),
        ("a partition that does not exist", "PUT", "/v1/partitions/-1/batches/a", header + b"\n" + row, csv),
        ("receipts for no restore", "POST", f"/v1/partitions/{p}/loads/none/receipts", bytes(36), {"Content-Type": "application/octet-stream"}),
    ]


def try_bad_request(what, method, path, body, headers):
    reply = call("attack", method, path, body, headers=headers, timeout=20)[0]
    expect(reply["status"] in REFUSED + TRY_LATER, 203 if "quote" in what else 68, f"{what} got {reply['status']}: {str(reply['body'])[:200]}")


def misspell_dry_run(op):
    """If it is taken for the real thing, the record still knows which removal that was."""
    note("sending", keys=[op["key"]])
    parameter = random.choice(["dry-run", "dryrun", "dry_run"])
    reply = send(op, call, "attack", f"?{parameter}=true")
    expect(reply["status"] == 400 or unsure(reply), 201, f"{op['key']}?{parameter}=true got {reply['status']}: {reply['body']}")


def slipper(rng):
    """Misspells the dry run of a retraction, and then means it."""
    p = rng.randrange(ARGS.partitions)
    send(op := batch(p, spec(rng, 3, QUIET_AREA)))
    misspell_dry_run(retraction(op))
    send(retraction(op))
    STOP.wait(5)


def opened(port, first_bytes):
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    link.settimeout(1)
    with contextlib.suppress(OSError):
        link.connect(("127.0.0.1", port))
        link.sendall(first_bytes)
    return link


def round_siege(rng):
    """Slow uploads, some behind a long reply; replies that nobody reads; idle connections to both ports; and bad requests."""
    start, victim = now(), rng.choice(NODES)
    note("siege", nodes=[victim.id])
    upload = b"PUT /v1/partitions/0/batches/slow HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: 9000000\r\n\r\n"
    page, density = (f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode() for path in ("/", "/v1/density"))
    slow = [opened(victim.port, first) for first in [upload] * 60 + [page + upload] * 40]
    idle = [opened(port, first) for port, first in [(victim.port, density)] * 60 + [(victim.port, b"")] * 200
            + [(victim.raft_port, b"")] * 200 + [(victim.raft_port, rng.randbytes(500))] * 20]
    for link in slow[60:]:
        with contextlib.suppress(OSError):
            link.settimeout(0.02)
            while link.recv(1 << 20):
                pass
    requests = bad_requests(rng)
    with ThreadPoolExecutor(8) as pool:
        sent = [pool.submit(try_bad_request, *request) for request in requests + requests[:1] * 12]
        for _ in range(5):
            time.sleep(3)
            for link in slow:
                with contextlib.suppress(OSError):
                    link.send(b"4")
            reply = call(None, "GET", "/healthz", node=victim, timeout=5)[0]
            expect(reply["status"] == 200, 68, f"{victim.id} did not answer /healthz within 5 s, beside hostile callers")
        must_serve([victim], "hostile callers", promise=68)
        for future in sent:
            future.result()
    note("tolerated", start=start, nodes=[node.id for node in others(victim)])
    for link in slow + idle:
        link.close()


def intrude_on_restore():
    """A restore that was interrupted takes no other batch, and cannot be closed."""
    reply, body = insist(None, "GET", "/v1/loads?state=open", seconds=20)
    restores = [load for load in body["loads"] if load["id"].startswith("restore-")] if reply["status"] == 200 else []
    note("aim", reached=bool(restores), what="an open restore")
    for load in restores:
        path = "/v1/partitions/{partition}".format(**load)
        closed = insist(None, "POST", f"{path}/loads/{load['id']}/close", seconds=20)[0]
        expect(closed["status"] == 409, 103, f"closing {load} got {closed['status']}")
        if load["savedRows"] < load["rows"]:
            saved = call(None, "PUT", f"{path}/batches/intruder", np.full((1, judge.axes_of(ARGS.space)), 41.0))[0]
            expect(saved["status"] == 503, 103, f"beside {load}, a batch got {saved['status']}")


def forge_receipt():
    """A restore that has ended must not take a receipt, which would have a later batch acknowledged and not saved."""
    def digest(data):
        return hashlib.sha256(data).digest()[:16]
    loads = insist(None, "GET", "/v1/loads?partition=0", seconds=20)[1].get("loads", [])
    restores = [load["id"] for load in loads if f"/v1/partitions/0/loads/{load['id']}" not in LOADS]
    row = np.array([[21.5, -157.5, 0, 0][:judge.axes_of(ARGS.space)]], float)
    content = b"DRP\1" + bytes([row.shape[1], 4]) + struct.pack("<I", 1) + np.round(row * 1e7).astype("<i4").tobytes()
    for name in restores:
        path, receipt = f"/v1/admin/partitions/0/restores/{name}", digest(b"forged") + digest(content) + struct.pack(">i", 1)
        insist(None, "PUT", f"{path}/files/0-1.merged?bytes={len(receipt)}&offset=0", receipt, headers={"Content-Type": "application/octet-stream"}, seconds=20)
        reply = insist(None, "POST", f"{path}/install", seconds=20)[0]
        note("forged receipt", status=reply["status"])
    before = export(0, how=insist, kind="probe export")
    saved = insist(None, "PUT", "/v1/partitions/0/batches/forged", row, seconds=20)[0]
    after = export(0, how=insist, kind="probe export")
    expect(saved["status"] == 200 and before and after and after["print"][0] == before["print"][0] + 1, 28,
           f"after a receipt was sent to a closed restore, a batch got {saved['status']} and is not among the drops")
