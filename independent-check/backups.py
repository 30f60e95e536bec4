"""`depot backup` while faults strike, and `depot restore` into a second cluster."""
import hashlib
import json
import shutil
import subprocess
import time
from collections import Counter

from cluster import Cluster, kill
from drops import csv
from planners import read_drops
from record import digest, exchange
from writers import path_of


def read_file(path):
    content, places = path.read_bytes(), Counter()
    for line, count in Counter(content.splitlines()[1:]).items():
        places[tuple(map(float, line.split(b",")))] += count
    return {"sha256": hashlib.sha256(content).hexdigest(), "drops": places.total(), "digest": digest(places)}


class Backups:
    def __init__(self, cluster, record, directory):
        self.cluster, self.record, self.dir, self.folder = cluster, record, directory, directory / "backup"

    def step(self, random):
        self.take()
        time.sleep(random.uniform(5, 15))

    def take(self):
        shutil.rmtree(self.folder, ignore_errors=True)
        done, index, entries = self.cluster.client("backup", "--out", self.folder), self.folder / "backup.json", None
        if index.exists():
            entries = [entry | {"found": read_file(self.folder / f"{entry['partition']}.csv")}
                       for entry in json.loads(index.read_text())["partitions"]]
        self.record.note("backup", **done, partitions=entries)
        return entries

    def take_last(self):
        entries = self.take()
        self.record.expect("K1", "a backup once faults end", True, bool(entries))
        for options in ([], ["--resume"]):
            self.expect_refusal(f"a restore {options} into the cluster of the backup", self.cluster, self.folder, *options)
        return entries

    def expect_refusal(self, what, cluster, *arguments):
        done = cluster.client("restore", *arguments)
        self.record.expect("K2", f"{what} is refused", True, done["code"] in (1, 2), done["output"])

    def restore(self, entries, space, writers):
        fresh = Cluster(self.cluster.depot, self.dir / "restored", None)
        try:
            fresh.found(3, len(entries), space)
            self.restore_damaged(fresh, entries)
            self.interrupt_restore(fresh)
            self.expect_refusal("a second restore without --resume", fresh, self.folder)
            kill(fresh.nodes[0])
            for turn in ("first", "second"):
                done = self.resume(fresh)
                self.record.expect("K2", f"the {turn} --resume, with a node dead", 0, done["code"], done["output"])
            self.send_again(fresh, writers)
            self.record.expect("K2", "the restored drops", [entry["found"]["digest"] for entry in entries],
                               [digest(read_drops(fresh.nodes[1].url, entry["partition"])[1]) for entry in entries])
        finally:
            kill(*fresh.nodes)
        shutil.rmtree(fresh.dir)

    def send_again(self, fresh, writers):
        """The backup holds every one of these batches, or a rival with its id. The drops are compared afterwards."""
        for batch, rows in writers.batches[::20] + writers.load_batches[::10]:
            reply = exchange(fresh.nodes[1].url, "PUT", path_of(batch), csv(writers.drops.axes, rows), timeout=30)
            self.record.expect("K3", f"{batch} is known after a restore", True,
                               reply["status"] == 409 or reply["headers"].get("Idempotent-Replayed") == "true", str(reply))

    def resume(self, fresh):
        """It may refuse to begin while a partition has no leader, but must then exit with 1."""
        deadline = time.time() + 60
        while ((done := fresh.client("restore", self.folder, "--resume"))["code"] == 1
               and "wait until the cluster is healthy" in done["output"] and time.time() < deadline):
            time.sleep(1)
        return done

    def restore_damaged(self, fresh, entries):
        """The last file loses a row. Nothing may be sent, not even the files before it."""
        last = self.folder / f"{len(entries) - 1}.csv"
        whole = last.read_bytes()
        last.write_bytes(b"".join(whole.splitlines(keepends=True)[:-1]))
        self.expect_refusal("a restore of a damaged backup", fresh, self.folder)
        self.record.expect("K2", "the drops after a damaged backup", 0, fresh.status()["drops"])
        last.write_bytes(whole)

    def interrupt_restore(self, fresh):
        first = subprocess.Popen(fresh.command("restore", self.folder, "--url", fresh.any_url()),
                                 stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while first.poll() is None and not fresh.status()["drops"]:
            time.sleep(0.01)
        first.kill()
        first.wait()
        self.record.note("interrupted", saved=fresh.status()["drops"])
