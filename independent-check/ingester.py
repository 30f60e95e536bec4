"""`depot ingest` while faults strike, into a partition of its own.

Files go one at a time, and each is small enough to be one batch. So the n-th must make version n, and the record says that
it did: a file that counts twice, or a refused one that counts at all, then falsifies every later plan, export and backup.
"""
import gzip
import shutil
import time
from collections import Counter
from csv import DictReader

from drops import csv
from parquet import parquet

FORMS = ["csv", "gzip", "parquet", "piped", "directory", "columns", "partition column", "rejects"]


class Ingester:
    def __init__(self, cluster, record, writers, partition, folder):
        self.cluster, self.record, self.writers, self.partition = cluster, record, writers, partition
        self.drops, self.folder = writers.drops, folder
        self.files = []

    def step(self, random):
        dice, rows = random.random(), random.choices(self.drops.addresses, k=300) + [self.drops.in_town(random)]
        new_id = ["--load", f"day-{len(self.files)}"]
        if dice < 0.4 or not self.files:
            self.save(rows, new_id, random)
        elif dice < 0.5:
            done = self.run(random.choice([rows, random.choice(self.files)[0]]), random.choice(FORMS))
            self.record.expect("C4", "a later file with no name is refused", True, done["code"] in (1, 2), done["output"])
        elif dice < 0.6:
            self.save(random.choice(self.files)[0], new_id, random)
        elif dice < 0.75:
            old, options = random.choice(self.files)
            if (done := self.run(old, random.choice(FORMS), options))["code"] == 0:
                self.record.expect("C4", "a file sent again has no new row", True, "No row was new" in done["output"], done["output"])
        elif dice < 0.92:
            (old, options), far = random.choice(self.files), [self.drops.far(random)]
            edited = random.choice([old + far, old[:150] + far + old[151:], old[:200], sorted(old)])
            done = self.run(edited, random.choice(FORMS), options)
            self.record.expect("C4", "an edited file is refused under its id", True, done["code"] in (1, 2), done["output"])
        else:
            done = self.run(rows + [("north", *rows[0][1:])], random.choice(["csv", "gzip", "piped"]), new_id)
            self.record.expect("C4", "a file with a bad row is refused", True, done["code"] in (1, 2), done["output"])
        time.sleep(1.5)

    def save(self, rows, options, random):
        began, batch = time.time(), {"content": next(self.writers.numbers), "partition": self.partition,
                                     "id": f"file-{len(self.files)}"}
        self.record.note("batch", **batch, places=list(Counter(rows).items()))
        for attempt, timeout in enumerate([random.uniform(0.3, 3), *[200] * 10]):
            if (done := self.run(rows, random.choice(FORMS), options, timeout))["code"] == 0:
                self.files.append((rows, options))
                if attempt == 0:
                    self.record.expect("C4", "every row of a new file is new", True,
                                       f"Saved {len(rows)} new rows" in done["output"], done["output"])
                answer = {"partition": self.partition, "version": len(self.files), "drops": len(rows)}
                return self.record.note("put", **batch, path=batch["id"], start=began, end=time.time(), status=200, body=answer)
        self.record.expect("C4", "a good file is saved in the end", 0, done["code"], done["output"])

    def run(self, rows, form, options=(), timeout=200):
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir()
        name, content, more = self.write(rows, form)
        (self.folder / name).write_bytes(content)
        source = {"piped": "-", "directory": self.folder}.get(form, self.folder / name)
        done = self.cluster.client("ingest", source, *more, *options, timeout=timeout,
                                   stdin=content if form == "piped" else b"")
        self.record.note("ingest", form=form, **done)
        if form == "rejects" and done["code"] == 0:
            with open(self.folder / "bad.csv") as rejects:
                self.record.expect("C5", "the rejects' lines", [3, 5], sorted(int(row["line"]) for row in DictReader(rejects)))
        return done

    def write(self, rows, form):
        """The file's name and content, and the options that it needs."""
        names, numbered, chosen = self.drops.axes, f"{self.partition}.csv", ["--partition", self.partition]
        if form == "gzip":
            return f"{numbered}.gz", gzip.compress(csv(names, rows)), []
        if form == "parquet":
            return f"{self.partition}.parquet", parquet(names, rows), []
        if form == "columns":
            return ("renamed.csv", csv([f"my_{name}_" for name in names], rows),
                    [*chosen, "--columns", ",".join(f"{name}=my_{name}_" for name in names)])
        if form == "partition column":
            return "all.csv", csv(["region", *names], ((self.partition, *row) for row in rows)), ["--partition-column", "region"]
        if form == "rejects":
            return (numbered, csv(names, [rows[0], ("NaN", *rows[0][1:]), rows[1], (1,), *rows[2:]]),
                    ["--rejects", self.folder / "bad.csv", "--max-rejects", 2])
        return numbered, csv(names, rows), chosen if form == "piped" else []
