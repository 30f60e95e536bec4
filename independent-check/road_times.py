"""Snapping and shortest paths of our own, and what they say of a plan by road, by docs/guide/roads.md."""
from dataclasses import dataclass

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import dijkstra
from scipy.spatial import cKDTree

from cover import thousandths

Array = np.ndarray
IMPOSSIBLE_MILLIS = 10**9


class Breach(Exception):
    pass


def require(holds: object, claim: str) -> None:
    if not holds:
        raise Breach(claim)


def centimetres(places: Array) -> Array:
    north, east = np.radians(places).T
    parallel = 637_100_880 * np.cos(north)
    return np.rint(np.stack([parallel * np.cos(east), parallel * np.sin(east), 637_100_880 * np.sin(north)], 1)).astype(np.int64)


class RoadMap:
    """The graph of a map file, without its index."""

    def __init__(self, content: bytes) -> None:
        numbers = np.frombuffer(content[8:], '<i4')
        arrays, at = [], 2
        for _ in range(8):
            arrays.append(numbers[at + 1:at + 1 + numbers[at]])
            at += 1 + numbers[at]
        latitudes, longitudes, bits, first, heads, millis, cut_off = arrays[1:]
        self.max_leg_metres = numbers[1]
        self.places = np.stack([latitudes, longitudes], 1) / 1e7
        self.stops = np.flatnonzero(np.unpackbits(bits.view('u1'), bitorder='little'))
        self.arcs = np.stack([np.repeat(np.arange(len(latitudes)), np.diff(first)), heads, millis], 1)
        self.positions = centimetres(np.concatenate([self.places[self.stops], cut_off.reshape(-1, 2) / 1e7]))
        self.tree = cKDTree(self.positions)
        # A sparse matrix would add parallel arcs together.
        by_cost = self.arcs[np.argsort(millis)]
        tails, heads, millis = by_cost[np.unique(by_cost[:, :2], axis=0, return_index=True)[1]].T
        self.matrix = csr_matrix((millis.astype(float), (tails, heads)), shape=(len(latitudes),) * 2)

    def snap(self, places: Array) -> tuple[Array, Array]:
        """Each place's stop, or -1, and its leg in milliseconds."""
        at = centimetres(places)
        near = np.sort(self.tree.query(at, list(range(1, min(17, len(self.positions) + 1))))[1])
        squares = ((self.positions[near] - at[:, None]) ** 2).sum(2)
        nearest = near[np.arange(len(at)), squares.argmin(1)]
        metres = np.ceil(np.sqrt(squares.min(1)) / 100)
        return np.where((nearest < len(self.stops)) & (metres <= self.max_leg_metres), self.stops[nearest % len(self.stops)], -1), 180 * metres

    def times(self, sources: Array, targets: Array, forwards: bool) -> Array:
        (starts, first_legs), (ends, last_legs) = self.snap(sources), self.snap(targets)
        millis = dijkstra(self.matrix if forwards else self.matrix.T, indices=starts)[:, ends] + first_legs[:, None] + last_legs
        return np.where(millis < IMPOSSIBLE_MILLIS, millis, np.inf)


@dataclass
class Question:
    """The drops are those in scope and on the map, with their weights in thousandths."""
    roads: RoadMap
    drops: Array
    weights: Array
    off_map: int
    fixed: Array
    allowed: Array
    from_sites: bool

    def proves(self, certificate: str, limit: int, k: int) -> bool:
        """Whether its rows show that k new sites cannot reach every drop in under the limit."""
        table = np.loadtxt(certificate.splitlines(), delimiter=',', skiprows=1, ndmin=2)
        rows, weights = table[:, :2], table[:, 2].astype(np.int64)
        require(set(map(tuple, rows)) <= set(map(tuple, self.drops)), 'the rows are covered drops')
        reached = weights @ (self.roads.times(rows, np.concatenate([self.fixed, self.allowed]), not self.from_sites) < limit)
        return not reached[:len(self.fixed)].any() and k * reached.max() < weights.sum()

    def fewest_sites(self, radius: float) -> float:
        covers = self.roads.times(np.concatenate([self.fixed, self.allowed]), self.drops, self.from_sites).T <= radius
        covers = covers[~covers[:, :len(self.fixed)].any(1)]
        if not covers.any(1).all():
            return np.inf
        ones = np.ones(covers.shape[1])
        return round(milp(ones, constraints=LinearConstraint(covers.astype(float), lb=1), integrality=ones, bounds=Bounds(0, 1)).fun) if len(covers) else 0

    def check(self, plan: dict, certificate: str) -> None:
        sites = np.array([site['at'] for site in plan['sites']])
        new = sites[len(self.fixed):]
        require(np.array_equal(sites[:len(self.fixed)], self.fixed), 'the fixed depots stay')
        require(set(map(tuple, new)) <= set(map(tuple, self.allowed)) and len(new) <= plan.get('k', 0), 'the new sites are allowed')
        millis = self.roads.times(sites, self.drops, self.from_sites)
        require(millis.min(0).max() / 1000 == plan['radius'], f'the radius is {millis.min(0).max() / 1000}')
        require((plan['drops'], plan['roads']['offMap']) == (len(self.drops), self.off_map), 'the drops are counted')
        for index, site in enumerate(plan['sites']):
            served = millis.argmin(0) == index
            weight = thousandths(site.get('weight', site['drops']))
            require((site['drops'], weight) == (served.sum(), self.weights[served].sum()), f'the demand of site {index}')
        if plan.get('lowerBound'):
            require(self.proves(certificate, round(1000 * plan['lowerBound']), plan['k']), 'the lower bound is proved')
        if plan['kind'] == 'fewest':
            limit = round(1000 * plan['question']['radius']) + 1
            require(plan['radius'] <= plan['question']['radius'], 'the radius is that asked for')
            require(not plan['leastSites'] or self.proves(certificate, limit, plan['leastSites'] - 1), 'the fewest sites are proved')
