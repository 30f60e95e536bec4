"""Seeded drops, and the forms in which a batch is sent."""
import json
import struct

FORMS = ["csv", "reversed csv", "array", "objects", "doubles", "integers"]


def axes(space):
    return ["lat", "lon"] if space == "geo" else list("xyzw"[:int(space[-1])])


class Drops:
    """Towns of very different sizes. On the sphere they straddle the 180th meridian."""

    def __init__(self, space, random):
        self.space, self.axes = space, axes(space)
        self.towns = [([random.uniform(-12, 12) for _ in self.axes], 10 ** random.uniform(-3, 0.5)) for _ in range(25)]
        self.addresses = [self.in_town(random) for _ in range(15_000)]

    def place(self, offsets, digits=7):
        if self.space == "geo":
            offsets = [max(-89.9, min(89.9, 35 + offsets[0])), (offsets[1] + 355) % 360 - 180]
        return tuple(round(x, digits) for x in offsets)

    def in_town(self, random, digits=7):
        centre, spread = self.towns[int(len(self.towns) * random.random() ** 2)]
        return self.place([random.gauss(x, spread) for x in centre], digits)

    def far(self, random):
        return self.place([random.uniform(-50, 50) for _ in self.axes])

    def small_batch(self, random):
        digits = random.choice([7, 7, 2, 15])
        batch = [self.in_town(random, digits) for _ in range(random.choice([1, 2, 5, 20]))]
        batch += random.choices(self.addresses, k=random.choice([0, 10, 200])) + batch[:random.randrange(3)]
        return batch + ([self.far(random)] if random.random() < 0.02 else [])

    def large_batch(self, random):
        """Of megabytes, but few new places, so that plain Python can recompute every plan."""
        return random.choices(self.addresses, k=random.choice([30_000, 150_000])) + [self.far(random)]


def csv(names, rows):
    return "\n".join([",".join(names), *(",".join(map(str, row)) for row in rows)]).encode() + b"\n"


def encode(form, names, batch):
    """The media type and the body."""
    if form == "csv":
        return "text/csv", csv(names, batch)
    if form == "reversed csv":
        return "text/csv", csv(["note", *names[::-1]], (('"a, b"', *drop[::-1]) for drop in batch))
    if form == "array":
        return "application/json", json.dumps(batch).encode()
    if form == "objects":
        return "application/json", json.dumps({"drops": [dict(zip(names, drop)) for drop in batch]}).encode()
    numbers, code = [x for drop in batch for x in drop], "d"
    if form == "integers" and all(abs(x) < 200 and round(x * 1e7) / 1e7 == x for x in numbers):
        numbers, code = [round(x * 1e7) for x in numbers], "i"
    head = b"DRP\1" + struct.pack("<BBI", len(names), struct.calcsize(code), len(batch))
    return "application/vnd.depot.drops", head + struct.pack(f"<{len(numbers)}{code}", *numbers)
