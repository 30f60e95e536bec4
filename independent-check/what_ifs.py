"""Clients that ask the other questions. Their parts come from small pools, so that many plans start warm."""
import base64
import math
import struct
import time

from area import position
from planners import NAMES


class WhatIfs:
    def __init__(self, planners, drops, partitions, random):
        self.planners, self.drops, self.space = planners, drops, drops.space
        self.depots = [self.places(count, random) for count in (1, 4, 30)]
        self.candidates = [self.places(count, random) for count in (6, 60, 500)]  # The last is over 8 KiB.
        self.areas = [self.area(random) for _ in range(4)]
        self.regions = [random.sample(range(partitions), count) for count in (1, 3, partitions - 1)]
        self.asked = []

    def places(self, count, random):
        """At drops, beside them and far from all."""
        makers = [lambda: random.choice(self.drops.addresses), lambda: self.drops.in_town(random),
                  lambda: self.drops.place([random.uniform(-40, 40) for _ in self.drops.axes])]
        return list(dict.fromkeys(random.choice(makers)() for _ in range(count)))

    def area(self, random):
        """A box with a hole and a star, which may overlap. Their edges and corners pass through drops."""
        corners = [position(self.space, place) for place in random.sample(self.drops.addresses, 9)]
        xs, ys = (sorted(axis) for axis in zip(*corners[:4]))
        box = [self.ring([[xs[a], ys[a]], [xs[b], ys[a]], [xs[b], ys[b]], [xs[a], ys[b]]], random)
               for a, b in ((0, 3), (1, 2))]
        x, y = (sum(axis) / 5 for axis in zip(*corners[4:]))
        star = sorted(corners[4:], key=lambda corner: math.atan2(corner[1] - y, corner[0] - x))
        return {"type": "MultiPolygon", "coordinates": [box, [self.ring(star, random)]]}

    @staticmethod
    def ring(corners, random):
        return (corners + corners[:1])[::random.choice([1, -1])]

    def aim(self, random):
        degrees = random.choice([3, 8, 25, 70])
        radius = degrees if self.space != "geo" else random.choice([degrees * 1e5, f"{degrees}00km", f"{degrees * 60}mi"])
        return random.choice([{"k": random.choice([1, 3, 12, 40])}] * 3
                             + [{"radius": radius}, {"radius": radius}, {"score": random.choice(self.depots)}])

    def sites(self, random):
        candidates = random.choice(self.candidates)
        packed = b"".join(struct.pack(f"<{len(place)}d", *place) for place in candidates)
        return random.choice(["anywhere", "anywhere", "drops", candidates, {"base64": base64.b64encode(packed).decode()}])

    def new_fields(self, random):
        fields = self.aim(random)
        for field, pool in [("only", self.regions), ("within", self.areas), ("exclude", self.areas)]:
            if random.random() < 0.3:
                fields[field] = random.choice(pool)
        if "k" in fields and random.random() < 0.1:
            return fields | {"oneRound": True}
        if "score" not in fields:
            fields |= {"sites": self.sites(random), "fixed": random.choice([None, None, *self.depots])}
        return fields | {"name": random.choice(NAMES)}

    def ask(self, random):
        if len(self.asked) < 3 or random.random() < 0.6:
            self.asked.append(self.new_fields(random))
        question = self.planners.question(**random.choice(self.asked[-3:]), seconds=random.choice([0, 0.3, 1, 2]),
                                          allowPartial=random.random() < 0.5)
        if random.random() < 0.8:
            self.planners.post(question)
        else:
            for timeout in (0.3, 45):
                self.planners.post(question, {"Idempotency-Key": f"key-{question['epsilon']}"}, timeout)
        time.sleep(0.7)

    def ask_and_withdraw(self, random):
        planners, question = self.planners, self.planners.question(k=120, seconds=4)
        path = planners.post(question, {"Prefer": "respond-async"}, 10)["headers"].get("Location")
        time.sleep(random.uniform(0, 4.2))
        if path:
            planners.record.call("withdraw", planners.cluster.any_url(), "DELETE", path, question=question)
        time.sleep(6)
