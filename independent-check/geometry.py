"""Distances. Places on the sphere become unit vectors, whose chords order pairs as great circles do."""
import math

EARTH = 6_371_008.8


class Flat:
    noise = 0
    chord_noise = 0

    def vector(self, place):
        return tuple(place)

    def distance(self, a, b):
        return math.dist(a, b)

    def chord(self, distance):
        return distance

    def bearings(self, pivot, others):
        return [math.atan2(y - pivot[1], x - pivot[0]) for x, y in others]

    def cosines(self, chords, radius):
        """Of the widest angle at a pivot between a row and the centre of a ball that has both."""
        return [chord / (2 * radius) for chord in chords]


class Sphere:
    noise = 1e-8
    chord_noise = 1e-15

    def vector(self, place):
        lat, lon = map(math.radians, place)
        return math.cos(lat) * math.cos(lon), math.cos(lat) * math.sin(lon), math.sin(lat)

    def distance(self, a, b):
        """Between places. Haversines of their differences keep the digits that vectors lose under a metre."""
        rise, turn, middle = (math.radians(x) / 2 for x in (a[0] - b[0], a[1] - b[1], a[0] + b[0]))
        scale = math.cos(math.radians(a[0])) * math.cos(math.radians(b[0]))
        apart = math.sin(rise) ** 2 + scale * math.sin(turn) ** 2
        from_antipode = math.sin(middle) ** 2 + scale * math.cos(turn) ** 2
        return 2 * EARTH * math.atan2(math.sqrt(apart), math.sqrt(from_antipode))

    def chord(self, distance):
        return 2 * math.sin(min(distance / EARTH, math.pi) / 2)

    def bearings(self, pivot, others):
        lon, sine, cosine = math.atan2(pivot[1], pivot[0]), pivot[2], math.hypot(*pivot[:2])
        c, s = math.cos(lon), math.sin(lon)
        return [math.atan2(z * cosine - (x * c + y * s) * sine, y * c - x * s) for x, y, z in others]

    def cosines(self, chords, radius):
        tangent = math.tan(radius / EARTH)
        return [math.tan(math.asin(min(1, chord / 2))) / tangent for chord in chords]


def geometry_of(space):
    return Sphere() if space == "geo" else Flat()
