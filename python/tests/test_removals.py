"""Runs against the cluster of test_cluster.py, whose drops are elsewhere and of other dates."""

import os
import unittest

import numpy as np

import depot

AREA = {"type": "Polygon", "coordinates": [[[1, -61], [2, -61], [2, -60], [1, -60], [1, -61]]]}


def in_area(count):
    return np.random.default_rng(count).uniform((-60.9, 1.1), (-60.1, 1.9), (count, 2))


class RemovalsTest(unittest.TestCase):
    def setUp(self):
        self.cluster = depot.Cluster(os.environ["URL"])

    def test_a_large_erasure_needs_its_total_and_a_repeat_reports_what_it_leaves(self):
        self.cluster.ingest(in_area(5), 0, load="few-to-erase")
        self.cluster.ingest(in_area(50_000), 2, load="many-to-erase")
        for wrong in (None, 49_000):
            with self.assertRaisesRegex(depot.DepotError, "would take 50,005 drops"):
                self.cluster.erase(AREA, expect=wrong)
        self.assertEqual(self.cluster.erase(AREA, dry_run=True), 50_005)
        for _ in range(2):
            self.assertEqual(self.cluster.erase(AREA, expect=50_000, id="ticket/1"), 50_005)
        self.cluster.ingest(in_area(3), 1, load="returned")
        with self.assertRaisesRegex(depot.DepotError, "still has 3 drops"):
            self.cluster.erase(AREA, id="ticket/1")
        self.assertEqual(self.cluster.erase(AREA), 3)

    def test_a_large_expiry_needs_its_total(self):
        self.cluster.ingest(in_area(60_000), 2, load="to-expire", dates="1985-01-15")
        with self.assertRaisesRegex(depot.DepotError, "would take 60,000 drops"):
            self.cluster.expire("1985-02")
        total = self.cluster.expire("1985-02", dry_run=True)
        self.assertEqual(self.cluster.expire("1985-02", expect=total), 60_000)
        self.assertEqual(self.cluster.erase(AREA, dry_run=True), 0)
