"""Needs no cluster."""

import unittest

import numpy as np

from depot import _area

SHELL = [[0, 0], [9, 0], [9, 3], [0, 9], [0, 0]]
HOLE = [[1, 1], [3, 1], [3, 3], [1, 3], [1, 1]]
ISLAND = [[20, 0], [21, 0], [20, 1], [20, 0]]
AREA = {"type": "MultiPolygon", "coordinates": [[SHELL, HOLE], [ISLAND]]}


class AreaTest(unittest.TestCase):
    def test_edges_are_inside_and_holes_are_not(self):
        inside = [[0, 0], [0, 9], [4, 0], [3, 7], [1, 2], [2, 3], [5, 3], [20.25, 0.25]]
        self.assertIsNone(_area.first_outside(AREA, np.array(inside), "euclidean:2"))
        self.assertIsNone(_area.first_outside(AREA, np.array(inside)[:, ::-1], "geo"))
        for outside in ([2, 2], [-1, 0], [-1, 3], [10, 0], [3, np.nextafter(7, 8)]):
            self.assertEqual(_area.first_outside(AREA, np.array([*inside, outside]), "euclidean:2"), len(inside))
