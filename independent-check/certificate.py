"""Does every open ball of the bound's radius hold less than W/k? Closed balls one part in 10^9 smaller stand in."""
import heapq
import math
from itertools import accumulate, compress, repeat
from random import Random

from geometry import geometry_of

HOLDS, BROKEN, UNDECIDED = "proved", "refuted", "searched but not proved"
WORK = 2_000_000


def judge(space, weights, k, bound):
    """`weights` maps places to integers. The work is limited, so a large certificate may stay undecided."""
    geometry, radius = geometry_of(space), bound * (1 - 1e-9)
    rows = [(geometry.vector(place), weight) for place, weight in weights.items()]
    Random(0).shuffle(rows)
    too_much = -(-sum(weights.values()) // k)
    if len(rows) ** 2 <= WORK and all(weight_of(near(rows, at, geometry.chord(2 * radius))) < too_much for at, _ in rows):
        return HOLDS
    if space in ("geo", "euclidean:2"):
        return sweep(geometry, rows, radius, too_much)
    return subdivide(rows, radius, too_much)


def judge_at(space, weights, k, bound, places):
    """The same for balls centred at some places only. If they are too many, a sample is weighed."""
    geometry = geometry_of(space)
    rows = [(geometry.vector(place), weight) for place, weight in weights.items()]
    too_much, reach = -(-sum(weights.values()) // k), geometry.chord(bound * (1 - 1e-9))
    centres = Random(0).sample(sorted(places), min(len(places), 5 * WORK // len(rows)))
    if any(weight_of(near(rows, geometry.vector(centre), reach)) >= too_much for centre in centres):
        return BROKEN
    return HOLDS if len(centres) == len(places) else UNDECIDED


def near(rows, centre, reach):
    return [row for row in rows if math.dist(row[0], centre) <= reach]


def weight_of(rows):
    return sum(weight for _, weight in rows)


def sweep(geometry, rows, radius, too_much):
    """Some heaviest disc has a row on its rim, so turn a disc about each row."""
    work = 0
    for pivot, _ in rows:
        neighbours = near(rows, pivot, geometry.chord(2 * radius))
        if heaviest_about(geometry, pivot, neighbours, radius) >= too_much:
            return BROKEN
        work += len(neighbours) + len(rows) // 20
        if work > WORK:
            return UNDECIDED
    return HOLDS


def heaviest_about(geometry, pivot, neighbours, radius):
    vectors = [at for at, _ in neighbours]
    chords = list(map(math.dist, vectors, repeat(pivot)))
    held, changes = 0, []
    for (_, weight), chord, bearing, cosine in zip(neighbours, chords, geometry.bearings(pivot, vectors),
                                                   geometry.cosines(chords, radius)):
        if chord == 0 or cosine <= -1:
            held += weight
        elif cosine < 1:
            half = math.acos(cosine)
            enters, leaves = (bearing - half) % math.tau, (bearing + half) % math.tau
            held += weight if enters > leaves else 0
            changes += [(enters, weight), (leaves, -weight)]
    return max(accumulate((change for _, change in sorted(changes)), initial=held))


def subdivide(rows, radius, too_much):
    """Halves boxes of centres, the heaviest first, until none could hold too much."""
    spans = [(min(axis), max(axis)) for axis in zip(*(at for at, _ in rows))]
    boxes, work = [(0, spans, 0, rows)], 0
    while boxes and work < 4 * WORK:
        _, spans, sure, doubtful = heapq.heappop(boxes)
        axis = max(range(len(spans)), key=lambda index: spans[index][1] - spans[index][0])
        low, high = spans[axis]
        for part in ((low, (low + high) / 2), ((low + high) / 2, high)):
            box = [*spans[:axis], part, *spans[axis + 1:]]
            centre = [(a + b) / 2 for a, b in box]
            slack = math.dist(centre, [a for a, _ in box])
            distances = [math.dist(at, centre) for at, _ in doubtful]
            if sure + weight_of(compress(doubtful, (d <= radius for d in distances))) >= too_much:
                return BROKEN
            inside = sure + weight_of(compress(doubtful, (d <= radius - slack for d in distances)))
            rim = list(compress(doubtful, (radius - slack < d <= radius + slack for d in distances)))
            if (most := inside + weight_of(rim)) >= too_much:
                heapq.heappush(boxes, (-most, box, inside, rim))
            work += len(doubtful) + 30
    return UNDECIDED if boxes else HOLDS
