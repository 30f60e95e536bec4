"""Callers with the wrong token, or no certificate. A batch of theirs that was saved would also leave a gap in the versions."""
import socket
import ssl
import subprocess
import time
from pathlib import Path
from random import choice

from access import DUTIES
from drops import csv
from record import exchange

ANYONE = ("no token", "a false token", *DUTIES)


class Strangers:
    def __init__(self, cluster, record, drops, scheduled=False):
        self.scheduled = scheduled
        self.cluster, self.record, self.drops, self.access = cluster, record, drops, cluster.access

    def routes(self, random):
        """Each with those whom it opens to."""
        node, batch = random.choice(self.cluster.nodes).id, csv(self.drops.axes, [self.drops.far(random)])
        what_ifs = ["/v1/plans/latest?name=what-if", "/v1/plans/1", "/v1/plans/1/certificate.csv", "/v1/plans/1/sites.csv",
                    "/v1/plans/1/sites.geojson", "/v1/plans/1/candidate-sites.csv"]
        what_ifs += ["/v1/plans?name=what-if", "/v1/requests/a"]
        reads = ["/v1/density"]
        # With no schedule, the read token may read no plan.
        (reads if self.scheduled else what_ifs).extend(["/v1/plans", "/v1/plans/latest"])
        return [("PUT", "/v1/partitions/0/batches/stranger", batch, ["ingest"]),
                ("PUT", "/v1/partitions/0/loads/stranger", b"{}", ["ingest"]),
                ("POST", "/v1/partitions/0/loads/stranger/close", b"", ["ingest"]),
                ("GET", "/v1/partitions/0/receipts?version=0", None, ["export"]),
                ("PUT", "/v1/admin/partitions/0/restores/stranger", b"{}", ["admin"]),
                ("POST", "/v1/admin/partitions/0/restores/stranger/install", b"", ["admin"]),
                ("POST", "/v1/partitions/0/batches/stranger/retract", batch, ["admin"]),
                ("PUT", "/v1/partitions/0/erasures/stranger", b"{}", ["admin"]),
                ("DELETE", "/v1/plans/1", None, ["admin"]),
                ("GET", "/v1/partitions/2/drops", None, ["export"]),
                ("POST", "/v1/plans", '{"k": 1, "seconds": 0}', ["plan", "admin"]),
                ("DELETE", "/v1/requests/a", None, ["plan", "admin"]),
                ("POST", f"/wire/{node}/hello", b"", []),
                *(("GET", path, None, ["read", "plan", "export", "admin"]) for path in reads),
                *(("GET", path, None, ["plan", "export", "admin"]) for path in what_ifs),
                *(("POST", f"/v1/admin/nodes/{node}/{action}", b"", ["admin"])
                  for action in ("drain", "remove", "activate", "lost?acceptRisk=true")),
                *(("GET", path, None, DUTIES) for path in ("/v1/status", "/v1/partitions", "/v1/loads", "/metrics", "/openapi.json")),
                *(("GET", path, None, ANYONE) for path in ("/healthz", "/readyz", "/"))]

    def step(self, random):
        self.attempt(*random.choice(self.routes(random)), random.choice(ANYONE), beside_faults=True)
        time.sleep(0.15)

    def try_every_route(self, random):
        for route in self.routes(random):
            for token in ANYONE:
                self.attempt(*route, token)

    def attempt(self, method, path, body, opens, token, beside_faults=False):
        if token in opens and method != "GET":
            return
        value = self.access.tokens.get(token, self.access.tokens["admin"][:-1] + "!")
        refusals = [] if token in opens else [401, 403] if not opens else [403] if token in DUTIES else [401]
        needs_catalog = beside_faults and token == "read" and method == "GET" and path.startswith("/v1/plans")
        node = choice(self.cluster.nodes)
        reply = exchange(node.url, method, path, body, timeout=3, headers={
            "Content-Type": "text/csv", "Authorization": None if token == "no token" else f"Bearer {value}"})
        self.record.note("stranger", **reply | ({"body": ""} if reply["status"] == 200 else {}), token=token, refusals=refusals,
                         needs_catalog=needs_catalog, node_started=node.started)

    def try_certificates(self, directory):
        """Each refusal has its control: the same call with the cluster's own certificate."""
        node, own = self.cluster.nodes[0], self.access.folder / "127.0.0.1"
        subprocess.run(self.cluster.command("certs", "--dir", directory / "foreign", "127.0.0.1"), check=True, capture_output=True)
        secret = (self.access.folder / "secret").read_text().strip()
        for what, identity, token, wanted in [("a node", own, secret, True), ("no certificate", None, secret, False),
                                              ("a foreign certificate", directory / "foreign/127.0.0.1", secret, False),
                                              ("no secret", own, self.access.tokens["admin"], False)]:
            context = self.access.new_context(identity)
            headers = {"Authorization": f"Bearer {token}", "Depot-Cluster": "any/"}  # A node states its cluster.
            status = exchange(node.url, "POST", f"/wire/{node.id}/hello", b"", headers, context=context)["status"]
            self.record.expect("S2", f"a call between nodes with {what} is let in", wanted, status not in (0, 401, 403), status)
            if token == secret:
                self.record.expect("S2", f"replication with {what} is let in", wanted, stays_open(node.ports[1], context))
        old = self.access.new_context(own)
        old.maximum_version = ssl.TLSVersion.TLSv1_2
        self.record.expect("S2", "replication over TLS 1.2 is let in", False, stays_open(node.ports[1], old))
        self.record.expect("S2", "plain HTTP", 400, exchange(node.url.replace("https", "http"), "GET", "/healthz")["status"])

    def renew(self):
        def served():
            return {ssl.get_server_certificate(("127.0.0.1", node.ports[0]), timeout=30) for node in self.cluster.nodes}

        before, deadline = served(), time.time() + 60
        subprocess.run(self.cluster.command("certs", "--dir", self.access.folder, "--renew", "127.0.0.1"), check=True,
                       capture_output=True)
        self.cluster.share_secrets()
        while served() & before and time.time() < deadline:
            time.sleep(1)
        self.record.expect("S3", "an old certificate is served after its renewal", False, bool(served() & before))

    def look_for_leaks(self):
        secrets = [*self.access.tokens.values(), (self.access.folder / "secret").read_text().strip()]
        for node in self.cluster.nodes:
            shown = [Path(node.log).read_text(errors="replace"), Path(f"/proc/{node.pid}/cmdline").read_text(),
                     *(str(exchange(node.url, "GET", path)["body"]) for path in ("/metrics", "/v1/status"))]
            self.record.expect("S4", f"{node.id} shows a token", False, any(secret in text for secret in secrets for text in shown))


def stays_open(port, context):
    """In TLS 1.3 a client hears of its certificate's refusal only when it reads."""
    context.set_alpn_protocols(["h2"])
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 10), server_hostname="127.0.0.1") as link:
            link.settimeout(3)
            return bool(link.recv(1))
    except OSError as error:
        return isinstance(error, TimeoutError)
