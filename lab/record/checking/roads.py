"""Drive times on the recorder's map, by Dijkstra's method."""
import functools

import numpy as np
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import dijkstra
from scipy.spatial import cKDTree

import world
from world import Array, Event

from .sphere import metres, unit

SECONDS_PER_METRE = 0.18
SLACK_SECONDS = 0.4  # depot snaps in whole centimetres, so either leg may be a metre longer or shorter


@functools.cache
def stop_tree() -> cKDTree:
    return cKDTree(unit(world.roads()[0]))


@functools.cache
def drives() -> Array:
    """From each stop to each."""
    arcs = world.roads()[1]
    return dijkstra(csr_matrix((arcs[:, 2] / 1000, (arcs[:, 0], arcs[:, 1]))))


def snap(at: Array) -> tuple[Array, Array]:
    """The stop of each place, and its leg in metres."""
    chords, stops = stop_tree().query(unit(at))
    return stops, np.ceil(metres(chords) - 0.02)


def on_map(at: Array) -> Array:
    return snap(at)[1] <= world.MAX_LEG_METRES


def times(question: Event, sites: Array, at: Array) -> Array:
    """By site and place."""
    (site_stops, site_legs), (stops, legs) = snap(sites), snap(at)
    between = drives().T if question.get("direction") == "to" else drives()
    return between[np.ix_(site_stops, stops)] + (site_legs[:, None] + legs) * SECONDS_PER_METRE
