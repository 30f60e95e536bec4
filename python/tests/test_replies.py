"""Needs no cluster: a stub plays a proxy, or a node that records what it is sent."""

import base64
import hashlib
import http.server
import json
import threading
import unittest

import numpy as np
import pandas

import depot

IDENTITY = "aaaaaaaa-0000-0000-0000-000000000000"
LOAD = {"partition": 0, "id": "a", "rows": 1, "savedRows": 0, "batchRows": 9, "rowsBySender": {}}
PLAN = {"id": 1, "radius": 0, "drops": 1, "complete": True, "missing": [], "space": "geo"}


class RepliesTest(unittest.TestCase):
    def cluster(self, status=200, batch=b"", space="geo", digest=None, age="0", counts=True):
        self.heard = heard = []
        replies = {
            "/v1/partitions": {"space": space},
            "/v1/partitions/0/loads/a": LOAD,
            "/v1/plans": {"request": "r"},
            "/v1/requests/r": {"state": "published", "plan": 1},
            "/v1/plans/1": PLAN,
        }

        class Stub(http.server.BaseHTTPRequestHandler):
            def answer(self):
                heard.append((self.headers, self.rfile.read(int(self.headers["Content-Length"] or 0))))
                known = self.path in replies
                if counts and "/batches/" in self.path:
                    replies["/v1/partitions/0/loads/a"] = {**LOAD, "savedRows": 1}
                self.send_response(200 if known else status)
                if digest and self.headers["Want-Content-Digest"]:
                    self.send_header("Content-Digest", digest)
                self.send_header("Depot-Cut-Age", age)
                self.send_header("Depot-Identity", IDENTITY)
                self.end_headers()
                self.wfile.write(json.dumps(replies[self.path]).encode() if known else batch)

            do_GET = do_PUT = do_POST = answer

            def log_message(self, *_):
                pass

        server = http.server.HTTPServer(("127.0.0.1", 0), Stub)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return depot.Cluster(f"http://127.0.0.1:{server.server_port}", retry_seconds=0, identity=IDENTITY)

    def test_a_node_of_an_earlier_release_is_sent_no_large_erasure_and_no_expiry(self):
        for drops, remove in [(1001, lambda it: it.erase({"type": "Polygon"}, id="a")), (1, lambda it: it.expire("2020-01"))]:
            cluster = self.cluster(batch=json.dumps({"partitions": 1, "partition": 0, "removed": drops}).encode())
            with self.assertRaisesRegex(depot.DepotError, "until every node has release 0.4.0"):
                remove(cluster)

    def test_a_batch_whose_hash_is_forgotten_does_not_stop_its_load(self):
        self.cluster(410, b'{"detail": "saved", "drops": 1}').ingest([[1, 2]], 0, load="a")
        with self.assertRaises(depot.DepotError):
            self.cluster(410, b'{"detail": "saved", "drops": 2}').ingest([[1, 2]], 0, load="a")

    def test_only_a_nodes_reply_acknowledges_a_batch(self):
        other = b'{"partition": 0, "version": 1, "drops": 2}'
        for status, body in [(302, b""), (303, b""), (204, b""), (200, b"{}"), (200, b"<p>"), (200, other)]:
            with self.subTest(status=status, body=body), self.assertRaises(depot.DepotError):
                self.cluster(status, body).ingest([[1, 2]], 0, load="a")

    def test_a_plan_whose_cut_went_stale_during_the_wait_is_not_returned(self):
        with self.assertRaises(depot.DepotError) as raised:
            self.cluster(age="26.0").plan(1)
        self.assertEqual((raised.exception.status, raised.exception.problem["plan"]), (503, 1))
        self.assertEqual(self.cluster(age="9.0").plan(1).id, 1)

    def test_a_load_that_lacks_rows_after_its_last_batch_is_an_error(self):
        cluster = self.cluster(200, b'{"partition": 0, "version": 1, "drops": 1}', counts=False)
        with self.assertRaisesRegex(depot.DepotError, "has saved 0 of 1 rows"):
            cluster.ingest([[1, 2]], 0, load="a")

    def test_a_batch_carries_its_digest(self):
        self.cluster(200, b'{"partition": 0, "version": 1, "drops": 1}').ingest([[1, 2]], 0, load="a")
        headers, body = self.heard[2]
        digest = base64.b64encode(hashlib.sha256(body).digest()).decode()
        self.assertEqual(headers["Content-Digest"], f"sha-256=:{digest}:")

    def test_a_reply_must_match_its_digest(self):
        digest = base64.b64encode(hashlib.sha256(b'{"space": "geo"}').digest()).decode()
        self.assertEqual(self.cluster(digest=f"sha-256=:{digest}:").space, "geo")
        with self.assertRaises(depot.DepotError) as damaged:
            self.cluster(space="gen", digest=f"sha-256=:{digest}:").space
        self.assertTrue(damaged.exception.is_transient)

    def test_given_sites_keep_their_ids_and_names(self):
        yesterday = depot.Plan({**PLAN, "sites": [{"at": [1, 2], "id": 8}, {"at": [3, 4], "id": 10}]})
        depots = pandas.DataFrame({"lat": [5, 6], "lon": [7, 8], "ID": [3, None], "name": ["Reno", None]})
        self.cluster().plan(2, from_=yesterday, fixed=depots)
        self.assertEqual(
            json.loads(self.heard[1][1]).get("columns"),
            {"from": {"id": ["8", "10"]}, "fixed": {"id": ["3", ""], "name": ["Reno", ""]}},
        )

    def test_a_capacity_takes_the_column_of_the_given_sites(self):
        depots = pandas.DataFrame({"lat": [5, 6], "lon": [7, 8], "Capacity": [300, None]})
        self.cluster().plan(2, fixed=depots, capacity="2x")
        asked = json.loads(self.heard[1][1])
        self.assertEqual((asked["capacity"], asked["fixedCapacities"]), ("2x", ["300", ""]))

    def test_a_plan_without_a_capacity_keeps_those_of_its_sites(self):
        depots = pandas.DataFrame({"lat": [5, 6], "lon": [7, 8], "Capacity": [300, None]})
        self.cluster().plan(2, fixed=depots)
        asked = json.loads(self.heard[1][1])
        self.assertEqual(asked.get("columns"), {"fixed": {"capacity": ["300", ""]}})
        self.assertNotIn("fixedCapacities", asked)

    def test_capacities_leave_room_for_ids_and_names(self):
        sites = pandas.DataFrame({"lat": 5, "lon": 7, "id": range(100_000), "name": "a", "code": "b", "capacity": 3})
        with self.assertWarnsRegex(UserWarning, "will not keep the capacities in sites"):
            self.cluster().plan(2, sites=sites)
        self.assertEqual(set(json.loads(self.heard[1][1])["columns"]["sites"]), {"id", "name", "code"})

    def test_a_column_that_only_resembles_the_capacity_is_refused(self):
        depots = pandas.DataFrame({"lat": [5], "lon": [7], "Capacity (kg)": [300]})
        with self.assertRaisesRegex(ValueError, r"'Capacity \(kg\)' is not read"):
            self.cluster().plan(2, fixed=depots, capacity="2x")

    def test_what_is_no_point_is_refused_before_anything_is_sent(self):
        masked = np.ma.masked_equal([[0.0, 0.0], [40.0, -100.0]], 0)
        solid = pandas.DataFrame({"x": [1], "y": [2], "z": [3]})
        for rows in [masked, list(masked), solid, [[1e19, 0]], [[1e-101, 0]]]:
            with self.subTest(rows=rows), self.assertRaises(ValueError):
                self.cluster(space="euclidean:2").ingest(rows, 0, load="a")
