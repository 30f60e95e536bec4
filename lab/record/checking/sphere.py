"""Distances on the sphere, and the heaviest ball of a radius."""
import numpy as np
from scipy.spatial.distance import cdist

from world import Array

EARTH_METRES = 6371008.8
MAX_ROWS_PAIRED, MAX_DISTANCES = 300, 50_000_000


def unit(at: Array) -> Array:
    lat, lon = np.radians(np.asarray(at, float).reshape(-1, 2)).T
    return np.c_[np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)]


def metres(chord: Array) -> Array:
    return 2 * EARTH_METRES * np.arcsin(np.minimum(chord / 2, 1))


def chord_within(distance: float) -> float:
    """A millionth shorter, so that rounding favours the plan."""
    return 2 * np.sin(distance * (1 - 1e-6) / 2 / EARTH_METRES)


def is_rounded_up(stated: float, true: float) -> bool:
    return true - 1e-3 <= stated <= true * (1 + 1.1e-6) + 1e-3


def likely_centres(rows: Array, chord: float) -> Array:
    """The rows, and the centres of the circles through two of them: a heaviest ball is at one of those. Of many rows it takes a sample."""
    some = rows[np.random.default_rng(0).permutation(len(rows))[:MAX_ROWS_PAIRED]]
    a, b = (some[side] for side in np.triu_indices(len(some), 1))
    a, b = a[distinct := (a != b).any(1)], b[distinct]
    normal, middle, height = np.cross(a, b - a), (a + b) / 2, 1 - (chord * (1 - 1e-6)) ** 2 / 2
    foot = middle * height / (middle ** 2).sum(1)[:, None]
    meet = (rest := 1 - (foot ** 2).sum(1)) >= 0
    side = (normal * np.sqrt(np.abs(rest) / (normal ** 2).sum(1))[:, None])[meet]
    return np.r_[some, foot[meet] + side, foot[meet] - side]


def heaviest_ball(centres: Array, rows: Array, mass: Array, chord: float) -> float:
    centres = centres[::1 + len(centres) * len(rows) // MAX_DISTANCES]
    blocks = np.array_split(centres, 1 + len(centres) * len(rows) // 2_000_000)
    return max(((cdist(block, rows) < chord) @ mass).max() for block in blocks if len(block))
