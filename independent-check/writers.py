"""Clients that save batches: skewed, repeated, conflicting, malformed, and sometimes abandoned in doubt."""
import hashlib
import itertools
import json
import struct
import threading
import time
from collections import Counter
from urllib.parse import quote

from drops import FORMS, csv, encode

ODD_IDS = ["", "", "", " é中", "?a=b#c", "+&", "x" * 200]


def path_of(batch):
    if "load" in batch:
        return "/v1/partitions/{partition}/loads/{load}/batches/{index}".format(**batch)
    return f"/v1/partitions/{batch['partition']}/batches/{quote(batch['id'], safe='')}"


class Writers:
    def __init__(self, cluster, record, drops, partitions):
        self.cluster, self.record, self.drops, self.partitions = cluster, record, drops, partitions
        self.numbers = itertools.count()
        self.batches, self.load_batches = [], []

    def new_batch(self, partition, name, rows, **more):
        batch = {"content": next(self.numbers), "partition": partition, "id": name, **more}
        self.record.note("batch", **batch, places=list(Counter(rows).items()))
        (self.load_batches if "load" in more else self.batches).append((batch, rows))
        return batch, rows

    def new_address(self, random):
        """The last partition stays empty."""
        partition = int((self.partitions - 1) * random.random() ** 2.5)
        return partition, f"b{next(self.numbers)}{random.choice(ODD_IDS)}"

    def put(self, kind, address, media, body, timeout):
        return self.record.call(kind, self.cluster.any_url(), "PUT", path_of(address), body, {"Content-Type": media}, timeout,
                                **address)["status"]

    def send(self, batch, rows, random, attempts, timeouts=(0.02, 1, 3, 3, 20)):
        media, body = encode(random.choice(FORMS if len(rows) < 1000 else ["csv", "doubles"]), self.drops.axes, rows)
        for _ in range(attempts):
            if self.put("put", batch, media, body, random.choice(timeouts)) in (200, 400, 404, 409):
                return True
            time.sleep(0.1)
        return False

    def race(self, batches, random):
        threads = [threading.Thread(target=self.send, args=(*batch, random, 2)) for batch in batches]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def malformed(self, partition, name, random):
        rows = self.drops.small_batch(random) + [self.drops.far(random)]
        bad = random.choice(["NaN", "Infinity", "north", "1e400", "1e19"])
        body = csv(self.drops.axes, [*rows, (bad, *rows[0][1:]), *rows])
        self.put("malformed", {"partition": partition, "id": name, "row": len(rows) + 1}, "text/csv", body, 3)

    def small(self, random):
        address, dice = self.new_address(random), random.random()
        rows = self.drops.small_batch(random)
        if dice < 0.1 and self.batches:
            self.send(*random.choice(self.batches), random, 1)
        elif dice < 0.15 and self.batches:
            old, _ = random.choice(self.batches)
            self.send(*self.new_batch(old["partition"], old["id"], rows), random, 2)
        elif dice < 0.2:
            self.race([self.new_batch(*address, rows), self.new_batch(*address, self.drops.small_batch(random))], random)
        elif dice < 0.3:
            self.race([self.new_batch(*address, rows)] * 3, random)
        else:
            if dice < 0.35:
                self.malformed(*address, random)
            self.send(*self.new_batch(*address, rows), random, random.choice([1, 3]))
        time.sleep(0.1)

    def large(self, random):
        address = self.new_address(random)
        rivals = [self.new_batch(*address, self.drops.large_batch(random)) for _ in range(random.choice([1, 1, 2]))]
        self.race(rivals * (2 // len(rivals)), random)
        time.sleep(5)

    def load(self, random):
        """Opens a load of four batches. Some are sent at once, some twice, and the rest by a later step or once faults end."""
        partition, name, rows = random.randrange(2), f"load-{next(self.numbers)}", random.choices(self.drops.addresses, k=70)
        address = {"partition": partition, "load": name}
        if self.open_load(address, rows, rival=False) == 200:
            batches = [self.new_batch(partition, f"{name}/{index}", rows[20 * index:20 * index + 20], load=name, index=index)
                       for index in range(4)]
            for batch in random.choices(batches, k=3) + random.choices(self.load_batches[-12:], k=5):
                self.send(*batch, random, 1)
            self.open_load(address, *random.choice([(rows, False), (rows[::-1], True), (rows + rows[:1], True)]))
            self.record.call("loads", self.cluster.any_url(), "GET", f"/v1/loads?partition={partition}&id={name}", timeout=3, **address)
        time.sleep(0.5)

    def open_load(self, address, rows, rival):
        sha256 = hashlib.sha256(b"".join(struct.pack(">d", x + 0.0) for row in rows for x in row)).hexdigest()
        return self.record.call("open", self.cluster.any_url(), "PUT", "/v1/partitions/{partition}/loads/{load}".format(**address),
                                json.dumps({"rows": len(rows), "batchRows": 20, "sha256": sha256}), timeout=3,
                                **address, rows=len(rows), rival=rival)["status"]

    def resolve(self, batch, random):
        """Once faults end, every batch is sent again. That ends all doubt, and tests 'the same answer for ever'."""
        if not self.send(*batch, random, 50, timeouts=[30]):
            self.record.expect("F2", f"batch {batch[0]} is answered once faults end", True, False)
