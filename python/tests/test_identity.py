"""Needs no cluster: stubs play the nodes of two."""

import http.server
import json
import socket
import threading
import time
import unittest
import warnings

import depot
from depot._http import Connection

OWN = "aaaaaaaa-0000-0000-0000-000000000000"
OTHER = "bbbbbbbb-0000-0000-0000-000000000000"


class Node(http.server.BaseHTTPRequestHandler):
    def answer(self):
        node = self.server
        if node.kind == "paused":
            node.ended.wait()
        if node.kind == "slow":
            time.sleep(1)
        if node.kind in ("paused", "dead", "unlisted"):
            return
        identity = OTHER if node.kind in ("stale", "former") else OWN
        status = 200 if self.headers.get("Depot-Identity", identity) == identity else 421
        if node.kind == "starting":
            status = 503
        if status == 200 and self.command == "PUT":
            node.saved.append(identity)
        self.send_response(status)
        if status != 503:
            self.send_header("Depot-Identity", identity)
        self.end_headers()
        # A former cluster lists every address, though the own one has taken the others over.
        peers = [it for it in node.all if node.kind == "former" or (it.kind == "stale") == (identity == OTHER)]
        self.wfile.write(json.dumps({"nodes": [{"url": it.url} for it in peers if it.kind != "unlisted"]}).encode())

    do_GET = do_PUT = answer

    def log_message(self, *_):
        pass


class IdentityTest(unittest.TestCase):
    def urls(self, kinds):
        self.nodes, self.saved, ended = [], [], threading.Event()
        for kind in kinds.split():
            node = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node)
            node.kind, node.all, node.saved, node.ended = kind, self.nodes, self.saved, ended
            node.url = f"http://127.0.0.1:{node.server_port}"
            threading.Thread(target=node.serve_forever, args=(0.01,)).start()
            self.addCleanup(node.server_close)
            self.addCleanup(node.shutdown)
            self.nodes.append(node)
        self.addCleanup(ended.set)
        return [node.url for node in self.nodes]

    def save(self, connection):
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            connection.json("PUT", "/v1/partitions/0/batches/a", timeout=2)

    def test_a_batch_goes_to_the_cluster_of_most_urls(self):
        at_once = ["own", "stale own own", "paused own", "starting own", "dead dead own", "unlisted own", "stale dead own own"]
        for kinds in [*at_once, "former slow slow", "paused paused own"]:
            with self.subTest(kinds):
                self.save(Connection(self.urls(kinds), None, None, 60, None))
                self.assertEqual(set(self.saved), {OWN})

    def test_in_doubt_nothing_is_saved(self):
        for kinds in ["stale own", "stale paused", "stale starting", "stale dead dead", "stale dead own", "former starting starting"]:
            with self.subTest(kinds):
                with self.assertRaisesRegex(depot.DepotError, "no one cluster"):
                    self.save(Connection(self.urls(kinds), None, None, 0, None))
                self.assertEqual(self.saved, [])

    def test_a_node_whose_tls_handshake_times_out_is_not_dead(self):
        with socket.create_server(("127.0.0.1", 0)) as paused:
            urls = [f"https://127.0.0.1:{paused.getsockname()[1]}", *self.urls("stale")]
            with self.assertRaisesRegex(depot.DepotError, "no one cluster"):
                self.save(Connection(urls, None, None, 0, None))
        self.assertEqual(self.saved, [])

    def test_a_token_is_stripped_and_never_quoted(self):
        urls = self.urls("own")
        self.save(Connection(urls, "hidden\n", None, 0, OWN))
        self.assertEqual(self.saved, [OWN])
        with self.assertRaises(ValueError) as refused:
            Connection(urls, "hidden\nword", None, 0, OWN)
        self.assertNotIn("hidden", str(refused.exception))

    def test_a_ca_file_is_refused_beside_a_url_without_tls(self):
        with self.assertRaisesRegex(ValueError, "needs https://"):
            depot.Cluster(self.urls("own"), "token", "ca.pem")

    def test_a_stale_url_that_turns_up_late_gets_nothing(self):
        connection = Connection(self.urls("own dead own"), None, None, 60, None)
        self.save(connection)
        self.nodes[0].kind, self.nodes[1].kind = "dead", "stale"
        self.save(connection)
        self.assertEqual(set(self.saved), {OWN})

    def test_a_given_identity_outranks_the_urls(self):
        urls = self.urls("stale stale own")
        self.save(Connection(urls, None, None, 60, OWN))
        self.assertEqual(set(self.saved), {OWN})
        with self.assertRaisesRegex(depot.DepotError, f"it is of cluster {OTHER}"):
            depot.Cluster(urls[:2], identity=OWN).status()
        with self.assertRaisesRegex(ValueError, "not a cluster's identity"):
            depot.Cluster(urls, identity="*")

    def test_a_new_cluster_at_the_same_url_is_refused(self):
        cluster = depot.Cluster(self.urls("own"))
        cluster.status()
        self.nodes[0].kind = "stale"
        with self.assertRaises(depot.DepotError) as refusal:
            cluster.latest()
        self.assertEqual(refusal.exception.status, 421)
