"""The sender for streams, against the cluster at $URL; and connections that are kept, against a stub."""

import http.server
import json
import os
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock
from urllib.parse import parse_qsl, unquote, urlsplit

import numpy as np
import pandas

import depot
from depot import _stream_range

IDENTITY = "aaaaaaaa-0000-0000-0000-000000000000"


class StreamTest(unittest.TestCase):
    def setUp(self):
        self.cluster = depot.Cluster(os.environ["URL"])

    def drops(self):
        return self.cluster.plan(k=1, seconds=0).drops

    def test_each_row_counts_once_however_it_is_read_again(self):
        random = np.random.default_rng(1)
        offsets = np.flatnonzero(random.random(12_000) < 0.8)
        frame = pandas.DataFrame({"at": offsets, "lat": offsets / 1e3, "lon": 5.0, "kg": 1 + (offsets % 301 == 0)})
        self.cluster.ingest([[1, 2]], 1, load="before the stream")
        before, resume = self.drops(), 0
        for end in [*range(900, 6_000, 900), None]:
            resume = resume if end else 0
            sender = self.cluster.stream(1, "orders", resume)
            unread = frame[frame["at"].between(resume, end or 12_000)]
            while len(unread):
                size = random.integers(1, 400)
                poll, unread = unread[:size], unread[size:]
                sender.add(poll["at"], poll, weights="kg")
                if random.random() < 0.5:
                    sender.flush()
            resume = sender.resume_offset
        self.assertEqual(sender.flush(), offsets[-1] + 1)
        self.assertEqual(self.drops() - before, len(frame))

    def test_other_rows_and_bad_offsets_are_refused(self):
        first = self.cluster.stream(1, "refusals")
        first.add(0, [[1, 2], [3, 4]])
        first.add([], [])
        self.assertEqual(first.flush(), 2)
        for offsets in (1, [5, 5], [2.0, 3.0], [7], -1):
            with self.subTest(offsets), self.assertRaises(ValueError):
                first.add(offsets, [[1, 2], [3, 4]])
        with self.assertRaisesRegex(ValueError, "cannot begin at offset -1"):
            self.cluster.stream(1, "refusals", -1)
        second = self.cluster.stream(1, "refusals")
        second.add(0, [[1, 2]])
        self.assertEqual(second.flush(), 0)
        second.add(1, [[3, 5], [6, 7]])
        with self.assertRaisesRegex(depot.DepotError, "other rows for its offsets 0 to 499"):
            second.flush()

    def read(self, name: str, from_offset: int, offsets: Any) -> depot.StreamSender:
        sender = self.cluster.stream(1, name, from_offset)
        sender.add(list(offsets), [[offset / 1e3, 2] for offset in offsets])
        sender.flush()
        return sender

    def save_link(self, name: str, links: int, offsets: Any) -> None:
        """As a sender of release 0.4 saves it."""
        rows = "lat,lon\n" + "".join(f"{offset / 1e3},2\n" for offset in offsets)
        path = f"/v1/partitions/1/batches/{_stream_range.batch_id(name, 0, links)}"
        self.cluster._connection.json("PUT", path, rows.encode(), {"Content-Type": "text/csv"})

    def test_it_goes_on_past_rows_that_have_left_the_source_and_fills_gaps(self) -> None:
        self.assertEqual(self.read("retained", 1000, range(1000, 1100)).resume_offset, 1100)
        before = self.drops()
        self.read("retained", 1200, range(1200, 1300))
        self.assertEqual(self.read("retained", 1000, range(1060, 1400)).resume_offset, 1400)
        self.assertEqual(self.drops() - before, 300)

    def test_a_later_row_at_the_place_of_a_compacted_one_is_saved(self) -> None:
        first = self.cluster.stream(1, "compacted")
        first.add([0, 1], [[1, 2], [1, 2]])
        first.flush()
        before = self.drops()
        second = self.cluster.stream(1, "compacted")
        second.add([1, 2], [[1, 2], [1, 2]])
        self.assertEqual((second.flush(), self.drops() - before), (3, 1))

    def test_a_row_that_a_saved_batch_left_out_is_not_confirmed(self) -> None:
        self.read("left-out", 0, [0, 2])
        with self.assertRaisesRegex(depot.DepotError, "only below offset 0.*other rows"):
            self.read("left-out", 0, range(5))

    def test_a_chain_without_offsets_is_matched_once_and_then_needs_none_of_its_rows(self) -> None:
        self.save_link("chain", 0, range(10))
        self.save_link("chain", 1, range(12, 20))
        before = self.drops()
        for start, reason in ((5, "began after the first"), (0, "changed or left the source")):
            with self.assertRaisesRegex(depot.DepotError, reason):
                self.read("chain", start, range(5, 30))
        self.assertEqual(self.read("chain", 0, [*range(10), *range(12, 20)]).resume_offset, 0)
        self.assertEqual(self.read("chain", 0, [*range(10), *range(12, 30)]).resume_offset, 30)
        self.assertEqual(self.read("chain", 30, range(30, 40)).resume_offset, 40)
        self.assertEqual(self.read("chain", 0, range(19, 41)).resume_offset, 41)
        self.assertEqual(self.drops() - before, 21)

    def test_the_ids_are_those_of_java(self):
        self.assertEqual(_stream_range.batch_id("orders", 500, 1), "stream:orders:500:1:2609")


class StubTest(unittest.TestCase):
    def cluster(self, status=200, hang_up=False, level=8):
        self.peers = peers = set()
        self.paths = paths = []
        self.arrived = arrived = threading.Semaphore(0)
        self.answering = answering = threading.Event()
        answering.set()

        class Stub(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def answer(self):
                sent = self.rfile.read(int(self.headers["Content-Length"] or 0))
                if sent:
                    peers.add(self.client_address)
                    paths.append(unquote(self.headers["Depot-Path"]))
                    arrived.release()
                    answering.wait()
                span = {name: int(value) for name, value in parse_qsl(urlsplit(self.path).query)}
                drops = int.from_bytes(sent[6:10], "little")
                body = json.dumps({"space": "geo", "formatLevel": level, "partition": 0, "version": 1, "drops": drops, **span}).encode()
                self.send_response(status if sent else 200)
                self.send_header("Depot-Identity", IDENTITY)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)
                self.close_connection |= hang_up

            do_GET = do_PUT = answer

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 64

        server = Server(("127.0.0.1", 0), Stub)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        self.addCleanup(answering.set)
        return depot.Cluster(f"http://127.0.0.1:{server.server_port}", retry_seconds=0, identity=IDENTITY)

    def send_singly(self, cluster):
        sender = cluster.stream(0, "a")
        for offset in range(5):
            sender.add(offset, [[1, 2]])
            self.assertEqual(sender.flush(), offset + 1)

    def test_batches_share_a_connection(self):
        self.send_singly(self.cluster())
        self.assertEqual(len(self.peers), 1)

    def test_the_offsets_are_guarded_against_damage(self) -> None:
        self.send_singly(self.cluster())
        self.assertEqual(self.paths[-1], "/v1/partitions/0/batches/stream:a:0:0:0?firstOffset=4&lastOffset=4")

    def test_below_format_level_8_batches_make_a_chain(self) -> None:
        self.send_singly(self.cluster(level=7))
        chain = [f"/v1/partitions/0/batches/{_stream_range.batch_id('a', 0, links)}" for links in range(5)]
        self.assertEqual(self.paths, chain)

    def test_a_forgotten_batch_without_offsets_is_not_matched_across_a_gap(self) -> None:
        cluster = self.cluster(410, level=7)
        self.send_singly(cluster)
        sender = cluster.stream(0, "a")
        sender.add([0, 2], [[1, 2], [1, 2]])
        with self.assertRaisesRegex(depot.DepotError, "a purge has forgotten"):
            sender.flush()

    def test_a_flush_does_not_wait_for_later_rows(self) -> None:
        sender = self.cluster().stream(0, "a")
        send, held = sender._batches.send, threading.Event()
        self.addCleanup(held.set)

        def add_and_send(batch: str, columns: Any, *more: Any) -> Any:
            if columns[0][0] == 0:
                sender.add(500, [[1, 2]])
            else:
                held.wait(60)
            return send(batch, columns, *more)

        # The lock keeps the later row out until the flush waits.
        with mock.patch.object(sender._batches, "send", add_and_send), sender._changed:
            sender.add(0, [[1, 2]])
            self.assertEqual(sender.flush(), 500)
        held.set()
        self.assertEqual(sender.flush(), 501)

    def test_a_connection_that_the_node_has_closed_is_no_failure(self):
        self.send_singly(self.cluster(hang_up=True))
        self.assertEqual(len(self.peers), 5)

    def test_rows_that_a_purge_has_forgotten_are_confirmed(self):
        self.send_singly(self.cluster(410))

    def test_it_pushes_back(self):
        sender = self.cluster().stream(0, "a")
        self.answering.clear()
        with ThreadPoolExecutor(1) as pool:
            adding = pool.submit(sender.add, 0, np.ones((20_000, 2)))
            self.assertTrue(all(self.arrived.acquire(timeout=60) for _ in range(16)))
            self.assertEqual((adding.done(), sender.confirmed_offset), (False, 0))
            self.answering.set()
            adding.result()
        self.assertEqual(sender.flush(), 20_000)
        self.assertEqual(len(self.peers), 16)
