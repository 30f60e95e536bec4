"""Whether a place is in a polygon. Exact, so that a drop on an edge is inside."""
from fractions import Fraction


def turn(a, b, point):
    left, right = (b[0] - a[0]) * (point[1] - a[1]), (b[1] - a[1]) * (point[0] - a[0])
    if abs(left - right) > 1e-9 * (abs(left) + abs(right)):
        return left - right
    ax, ay, bx, by, x, y = map(Fraction, (*a, *b, *point))
    return (bx - ax) * (y - ay) - (by - ay) * (x - ax)


def in_polygon(rings, point):
    """Counts the edges that a ray to the east crosses. A hole's edge is the polygon's too."""
    inside, (x, y) = False, point
    for ring in rings:
        for a, b in zip(ring, ring[1:]):
            if a[1] <= y <= b[1] or b[1] <= y <= a[1]:
                side = turn(a, b, point)
                if side == 0 and min(a[0], b[0]) <= x <= max(a[0], b[0]):
                    return True
                inside ^= (a[1] > y) != (b[1] > y) and (side > 0) == (b[1] > a[1])
    return inside


def position(space, place):
    """GeoJSON puts the longitude first."""
    return [place[1], place[0]] if space == "geo" else list(place[:2])
