"""Callers with the wrong token, or no certificate. A batch of theirs that was saved would also leave a gap in the versions."""
import random
import socket
import ssl
import subprocess
from collections.abc import Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from access import DUTIES
from exchanges import STOP, call, expect
from hard_rounds import until
from judge import QUIET_AREA, rows_of
from nodes import ARGS, NODES, SETUP
from writers import spec

ANYONE = ("no token", "a false token", *DUTIES)
Route = tuple[str, str, Any, Sequence[str]]


def routes(rng: random.Random) -> list[Route]:
    """Each with those whom it opens to."""
    node, batch = rng.choice(NODES).id, rows_of(spec(rng, 1, QUIET_AREA))
    what_ifs = ["/v1/plans/latest?name=b", "/v1/plans?name=b", "/v1/requests/a", "/v1/plans/1"]
    what_ifs += [f"/v1/plans/1/{file}" for file in ("certificate.csv", "sites.csv", "sites.geojson", "candidate-sites.csv", "assignment.csv")]
    return [("PUT", "/v1/partitions/0/batches/stranger", batch, ["ingest"]),
            ("PUT", "/v1/partitions/0/loads/stranger", {}, ["ingest"]),
            ("POST", "/v1/partitions/0/loads/stranger/close", b"", ["ingest"]),
            ("GET", "/v1/partitions/0/receipts?version=0", None, ["plan"]),
            ("POST", "/v1/partitions/0/loads/stranger/receipts", b"", ["admin"]),
            ("POST", "/v1/partitions/0/loads/stranger/manifests", [], ["admin"]),
            ("POST", "/v1/partitions/0/batches/stranger/retract", batch, ["admin"]),
            ("PUT", "/v1/partitions/0/erasures/stranger", {}, ["admin"]),
            ("PUT", "/v1/partitions/0/expiries/2000-01", b"", ["admin"]),
            ("PUT", "/v1/roads/stranger", {"blocks": []}, ["admin"]),
            ("PUT", "/v1/admin/backup-jobs/stranger", {"kind": "backup"}, ["admin"]),
            ("POST", f"/v1/admin/partitions?total={ARGS.partitions + 1}", b"", ["admin"]),
            ("DELETE", "/v1/plans/1", None, ["admin"]),
            ("GET", "/v1/partitions/2/drops", None, ["plan"]),
            ("POST", "/v1/plans", {"k": 1, "seconds": 0}, ["plan", "admin"]),
            ("DELETE", "/v1/requests/a", None, ["plan", "admin"]),
            ("POST", f"/wire/{node}/hello", b"", []),
            ("GET", "/v1/density", None, ["read", "plan", "admin"]),
            *(("GET", path, None, ["plan", "admin"]) for path in what_ifs),
            *(("POST", f"/v1/admin/nodes/{node}/{action}", b"", ["admin"]) for action in ("drain", "remove", "activate", "lost?acceptRisk=true")),
            *(("GET", path, None, DUTIES) for path in ("/v1/status", "/v1/partitions", "/v1/loads", "/metrics", "/openapi.json")),
            *(("GET", path, None, ANYONE) for path in ("/healthz", "/readyz", "/"))]


def attempt(route: Route, token: str, beside_faults: bool) -> None:
    method, path, body, opens = route
    if token not in opens or method == "GET":
        value = SETUP.access.tokens.get(token, SETUP.access.tokens["admin"][:-1] + "!")
        call("token", method, path, body, headers={"Authorization": None if token == "no token" else f"Bearer {value}"}, timeout=3, keep=len,
             token=token, refusals=[] if token in opens else [401, 403] if not opens else [403] if token in DUTIES else [401],
             needs_catalog=beside_faults and token == "read" and method == "GET" and path.startswith("/v1/plans"))


def token_trier(rng: random.Random) -> None:
    attempt(rng.choice(routes(rng)), rng.choice(ANYONE), beside_faults=True)
    STOP.wait(0.15)


def stays_open(port: int, context: ssl.SSLContext) -> bool:
    """In TLS 1.3 a client hears of its certificate's refusal only when it reads."""
    context.set_alpn_protocols(["h2"])
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 10), server_hostname="127.0.0.1") as link:
            link.settimeout(3)
            return bool(link.recv(1))
    except OSError as error:
        return isinstance(error, TimeoutError)


def make_certificate(folder: Path, *options: str) -> None:
    subprocess.run([SETUP.launcher, "certs", "--dir", folder, *options, "127.0.0.1"], check=True, capture_output=True)


def try_certificates(secret: str) -> None:
    """Each refusal has its control: the same call with the cluster's own certificate."""
    access, node = SETUP.access, NODES[0]
    own = access.folder / "127.0.0.1"
    make_certificate(SETUP.work / "other-ca")
    for what, identity, token, wanted in [("a node", own, secret, True), ("no certificate", None, secret, False),
                                          ("another CA's certificate", SETUP.work / "other-ca/127.0.0.1", secret, False),
                                          ("no secret", own, access.tokens["admin"], False)]:
        context = access.new_context(identity)
        headers = {"Authorization": f"Bearer {token}", "Depot-Cluster": "any/"}  # A node states its cluster.
        status = call(None, "POST", f"/wire/{node.id}/hello", b"", node, headers, context=context)[0]["status"]
        expect((status not in (0, 401, 403)) == wanted, 86, f"a call between nodes with {what} got {status}")
        if token == secret:
            expect(stays_open(node.raft_port, context) == wanted, 86, f"replication with {what} was {'refused' if wanted else 'let in'}")
    old = access.new_context(own)
    old.maximum_version = ssl.TLSVersion.TLSv1_2
    expect(not stays_open(node.raft_port, old), 86, "replication over TLS 1.2 was let in")
    status = call(None, "GET", "/healthz", node=SimpleNamespace(id=node.id, url=node.url.replace("https", "http")))[0]["status"]
    expect(status == 400, 86, f"plain HTTP got {status}")


def try_every_credential(rng: random.Random) -> None:
    for route in routes(rng):
        for token in ANYONE:
            attempt(route, token, beside_faults=False)
    try_certificates(secret := (SETUP.access.folder / "secret").read_text().strip())
    for node in NODES:
        shown = [Path(node.log).read_text(errors="replace"), Path(f"/proc/{node.process.pid}/cmdline").read_text(),
                 *(str(call(None, "GET", path, node=node)[1]) for path in ("/metrics", "/v1/status"))]
        expect(not any(token in text for token in [secret, *SETUP.access.tokens.values()] for text in shown), 85, f"{node.id} shows a token")


def round_renewal(rng: random.Random) -> None:
    def served() -> set[str]:
        return {ssl.get_server_certificate(("127.0.0.1", node.port), timeout=30) for node in NODES}
    before = served()
    make_certificate(SETUP.access.folder, "--renew")
    expect(until(lambda: not served() & before, 60, 1), 86, "an old certificate is served a minute after its renewal")
