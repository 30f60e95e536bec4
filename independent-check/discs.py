"""Certificates with solid discs, as design/proofs.md defines them. Both claims are searched by halving boxes.

The work is limited, so a large certificate may stay undecided. The lemma behind the kernels is not checked here.
"""
import heapq
import math
from collections import defaultdict
from itertools import count, product
from pathlib import Path
from random import Random

from certificate import BROKEN, HOLDS, UNDECIDED
from geometry import EARTH, geometry_of

KERNELS = Path(__file__).parent.parent / "core/src/test/resources/depot/verify/lemma/kernels.txt"
WORK = 6_000_000
DEGREE = math.radians(EARTH)


class Kernel:
    def __init__(self, size, coefficients):
        self.size, self.spacing = size, (size + 1) / (len(coefficients) - 0.5)
        self.padded = [value / 100_000 for value in (coefficients[0], *coefficients, 0, 0)]
        self.end = (len(coefficients) + 1) * self.spacing
        self.slope = max(abs(a - b) for a, b in zip(self.padded, self.padded[1:])) / self.spacing

    def at(self, t):
        knot, f = divmod(t / self.spacing, 1)
        if knot + 3 > len(self.padded):
            return 0
        before, here, after = self.padded[int(knot):int(knot) + 3]
        return before * (1 - f) ** 2 / 2 + here * (0.5 + f - f * f) + after * f * f / 2


def read_kernels():
    lines = [line.split() for line in KERNELS.read_text().splitlines()]
    sizes = [float(line[1]) for line in lines if line[:1] == ["kernel"]]
    tables = [list(map(int, line[1:])) for line in lines if line[:1] == ["K"]]
    return {size: Kernel(size, coefficients) for size, coefficients in zip(sizes, tables, strict=True)}


class Disc:
    def __init__(self, space, row, kernels, bound):
        *self.centre, size, self.hole, self.weight = row
        if size not in kernels or not self.hole >= 0 or self.weight < 1 or self.weight != int(self.weight):
            raise ValueError(f"the disc {row} is malformed")
        self.kernel, self.scale = kernels[size], bound + self.hole
        if space == "geo":
            if (sine := (size + 1) * self.scale / EARTH) > 0.5:
                raise ValueError(f"the disc {row} is too large")
            self.scale = EARTH * math.asin(sine) / (size + 1)

    def share_at(self, distance):
        return self.kernel.at(distance / self.scale)


class Boxes:
    """Boxes of coordinates, as (low, high) on each axis."""

    def __init__(self, space):
        self.geo = space == "geo"

    def around(self, places, reach):
        if self.geo:
            return (-90, 90), (-180, 180)
        return tuple((min(axis) - reach, max(axis) + reach) for axis in zip(*places))

    def sides(self, box):
        (south, north), (west, east) = box
        if not self.geo:
            return north - south, east - west
        widest = math.cos(math.radians(max(0, south, -north)))
        return (north - south) * DEGREE, (east - west) * DEGREE * widest

    def ball(self, box):
        """A middle and a radius that hold all of the box."""
        return tuple((low + high) / 2 for low, high in box), math.hypot(*self.sides(box)) / 2

    def halves(self, box):
        height, width = self.sides(box)
        axis = int(width > height)
        low, high = box[axis]
        return [(*box[:axis], part, *box[axis + 1:]) for part in ((low, (low + high) / 2), ((low + high) / 2, high))]


class Drops:
    """The covered drops in a grid, for distances up to `reach`."""

    def __init__(self, geometry, places, reach):
        self.geometry, self.side, self.cells = geometry, geometry.chord(reach), defaultdict(list)
        for place in places:
            vector = geometry.vector(place)
            self.cells[self.cell(vector)].append((vector, place))

    def cell(self, vector):
        return tuple(math.floor(part / self.side) for part in vector)

    def distance(self, place):
        """To the nearest drop. Beyond the reach it may be too large."""
        vector = self.geometry.vector(place)
        near = [drop for cell in product(*((at - 1, at, at + 1) for at in self.cell(vector))) for drop in self.cells.get(cell, ())]
        if not near:
            return math.inf, 30
        return self.geometry.distance(place, min(near, key=lambda drop: math.dist(drop[0], vector))[1]), 30 + len(near)


def judge(space, weights, rows, k, bound, fixed, covered):
    """Returns the verdict, and the reason if the certificate is refuted."""
    geometry, kernels = geometry_of(space), read_kernels()
    try:
        discs = [Disc(space, row, kernels, bound) for row in rows]
    except ValueError as error:
        return BROKEN, str(error)
    total = sum(weights.values()) + sum(
        disc.weight * max(0, 1 - sum(disc.share_at(geometry.distance(disc.centre, depot)) for depot in fixed)) for disc in discs)
    verdicts = [judge_holes(Boxes(space), geometry, discs, bound, covered),
                judge_balls(Boxes(space), geometry, weights, discs, bound, total / k)]
    return min(verdicts, key=lambda verdict: (BROKEN, UNDECIDED, HOLDS).index(verdict[0]))


def judge_holes(boxes, geometry, discs, bound, covered):
    """Tries the centre of every disc, and then all of the area for as long as the work lasts."""
    tolerance = bound * 1e-6
    drops = Drops(geometry, covered, 1.01 * max(disc.hole for disc in discs) + tolerance)
    everywhere = boxes.around([disc.centre for disc in discs], max(disc.kernel.size * disc.scale for disc in discs))
    for disc in discs:
        if drops.distance(disc.centre)[0] > disc.hole + tolerance:
            return BROKEN, f"the disc at {disc.centre} has no drop within {disc.hole} of its centre"
    # The largest boxes come first, so that wide holes are found wherever they are.
    random, work = Random(0), 0
    pending = [(0, 0, everywhere, discs)]
    while pending and work < WORK:
        _, _, box, claims = heapq.heappop(pending)
        middle, radius = boxes.ball(box)
        beyond = [geometry.distance(middle, disc.centre) - disc.kernel.size * disc.scale for disc in claims]
        gap, cost = drops.distance(middle)
        work += cost + 3 * len(claims)
        for disc, distance in zip(claims, beyond):
            if distance <= 0 and gap > disc.hole + tolerance:
                return BROKEN, f"the disc at {disc.centre} has no drop within {disc.hole} of {middle}"
        if claims := [disc for disc, distance in zip(claims, beyond) if distance <= radius and gap + radius > disc.hole + tolerance]:
            for half in boxes.halves(box):
                heapq.heappush(pending, (-radius, random.random(), half, claims))
    return UNDECIDED if pending else HOLDS, None


def judge_balls(boxes, geometry, weights, discs, bound, too_much):
    """Halves boxes of centres, the heaviest middle first, until none could hold too much."""
    radius, order, work = bound * (1 - 1e-9), count(), 0
    reach = max(disc.kernel.end * disc.scale for disc in discs)
    everywhere = boxes.around([*weights, *(disc.centre for disc in discs)], reach)
    pending = [(0, 0, everywhere, 0, list(weights.items()), discs)]
    while pending and work < WORK:
        _, _, box, sure, doubtful, near = heapq.heappop(pending)
        for half in boxes.halves(box):
            middle, slack = boxes.ball(half)
            to_rows = [(geometry.distance(middle, row[0]), row) for row in doubtful]
            to_discs = [(distance, disc) for disc in near
                        if (distance := geometry.distance(middle, disc.centre)) < disc.kernel.end * disc.scale + slack]
            work += 10 + 3 * (len(doubtful) + len(near))
            of_discs = sum(disc.weight * disc.share_at(distance) for distance, disc in to_discs)
            held = sure + of_discs + sum(row[1] for distance, row in to_rows if distance <= radius)
            if held >= too_much:
                return BROKEN, f"the ball of the bound's radius at {middle} holds W/k or more"
            inside = sure + sum(row[1] for distance, row in to_rows if distance <= radius - slack)
            rim = [row for distance, row in to_rows if radius - slack < distance <= radius + slack]
            rise = slack * sum(disc.weight * disc.kernel.slope / disc.scale for _, disc in to_discs)
            if inside + sum(weight for _, weight in rim) + of_discs + rise >= too_much:
                # Wide boxes are halved before any other, so that the search sees all of the area.
                rank = -math.inf if slack > bound / 2 else -held
                heapq.heappush(pending, (rank, next(order), half, inside, rim, [disc for _, disc in to_discs]))
    return UNDECIDED if pending else HOLDS, None
