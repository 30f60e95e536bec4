"""Needs no cluster: a stub gives the counts of twelve partitions, none of them large."""

from __future__ import annotations

import unittest
from typing import Any, cast
from urllib.parse import parse_qsl, urlsplit

from depot import DepotError
from depot._http import Connection
from depot._removals import Removal

PARTITIONS = 12


class Stub:
    def __init__(self, removed: int, held: int) -> None:
        self.count = {"removed": removed, "held": held}
        self.limits: list[int] = []

    def json(self, *_: Any, **__: Any) -> dict[str, int]:
        return {"formatLevel": 8, "partitions": PARTITIONS}

    def json_and_headers(self, _: str, path: str, *__: Any) -> tuple[dict[str, int], dict[str, str]]:
        query = dict(parse_qsl(urlsplit(path).query))
        if "dryRun" not in query:
            self.limits.append(int(query["atMost"]))
        return self.count, {}

    def erase(self, expect: int | None = None) -> None:
        Removal(cast(Connection, self), "erasures/e", {"type": "Polygon"}).run(expect, dry_run=False)


class RemovalLimitsTest(unittest.TestCase):
    def test_a_large_total_of_small_parts_needs_its_count(self) -> None:
        cluster = Stub(removed=1_000, held=99_999)
        with self.assertRaisesRegex(DepotError, "would take 12,000 drops"):
            cluster.erase()
        self.assertEqual(cluster.limits, [])

        cluster.erase(expect=12_000)
        self.assertEqual(cluster.limits, [1_010] * PARTITIONS)

    def test_the_limits_of_a_small_total_add_up_to_a_small_one(self) -> None:
        for removed, held, limit in [(5, 9, 1_000 // PARTITIONS), (1_000, 100_000, 1_000)]:
            cluster = Stub(removed, held)
            cluster.erase()
            self.assertEqual(cluster.limits, [limit] * PARTITIONS)
