"""The promises about exports, backups and restores: each has exactly the drops of a cut, and that cut is new enough."""
from collections import defaultdict

import numpy as np

import world
from world import Event, Rows

from .history import Partition, Versions, restored_cuts, versions_of
from .record import Era, table, thousandths

Tally = set[tuple[int, int, int, int]]  # each place and day, with its drops and their weight


def tally(rows: Rows) -> Tally:
    place, weight, day = rows
    keys, key_of_row, counts = np.unique(place << 16 | day, return_inverse=True, return_counts=True)
    return set(zip((keys >> 16).tolist(), (keys & 0xFFFF).tolist(), counts.tolist(), np.bincount(key_of_row, weight).astype(int).tolist()))


def tally_files(era: Era, files: list[str]) -> Tally:
    sums: dict[tuple[int, int], list[int]] = defaultdict(lambda: [0, 0])
    for row in (row for file in files for row in table(file)):
        both = sums[era.place_numbers.get((float(row["lat"]), float(row["lon"])), -1), world.day(row["date"]) if row.get("date") else 0]
        both[0] += int(row.get("drops", "1"))
        both[1] += thousandths(row.get("weight") or row.get("drops", "1"))
    return {(place, day, drops, weight) for (place, day), (drops, weight) in sums.items()}


def compare(era: Era, promise: str, name: str, files: list[str], rows: Rows) -> None:
    got, true = tally_files(era, files), tally(rows)
    era.must(promise, got == true, name, "has extra", sorted(got - true)[:3], "and lacks", sorted(true - got)[:3])


def check_export(era: Era, pages: list[Event], partition: Partition) -> None:
    first, promise = pages[0], "a restore is exact" if pages[0].get("stage") == "restored" else "exports are exact"
    if "entry" in first:
        compare(era, promise, first["path"], [page["reply"]["packed"] for page in pages], partition.rows(versions_of(first["entry"])))
        return
    by_shard = defaultdict(list)
    for page in pages:
        by_shard[int(page["head"].get("depot-shard", 0))].append(page)
    for number, shard in list(partition.shards.items()):
        name, least = f"{first['path']} in shard {number} at {first['t0']}", shard.least(first["t0"])
        if some := by_shard[number]:
            version = int(some[0]["head"]["depot-version"])
            era.must("nothing acknowledged is lost", version >= least, name, "has version", version, "after", least)
            compare(era, promise, f"{name}, version {version},", [page["reply"]["packed"] for page in some], shard.rows(version))
        else:
            era.must(promise, not (shard.live(least) & shard.live(shard.most(pages[-1]["t1"]))).any(), name, "has no page")


def check_cut(era: Era, event: Event, partition: Partition) -> None:
    versions = {shard["shard"]: shard["version"] for shard in event["reply"]["shards"]}
    era.must("nothing acknowledged is lost", not (behind := partition.lacks(versions, event["t0"])), event["path"], versions, "is behind", behind)
    for shard in event["reply"]["shards"]:
        true = partition.shards[shard["shard"]].live(shard["version"]).sum()
        era.must("exports are exact", shard["drops"] == true, event["path"], shard, "should have", true)


def check_backup(era: Era, backup: Event, partitions: list[Partition]) -> None:
    entries = backup["manifest"]["partitions"]
    era.must("a backup is a cut", len(entries) >= era.partitions_at(backup["t0"]), backup["folder"], "lacks partitions")
    for entry in entries:
        partition, name = partitions[entry["partition"]], f"{backup['folder']} in partition {entry['partition']}"
        era.must("a backup is a cut", not (behind := partition.lacks(versions_of(entry), backup["t0"])), name, "is behind", behind)
        compare(era, "a backup is a cut", name, [backup["files"][str(partition.p)]], partition.rows(versions_of(entry)))


def check_stored_cut(era: Era, restore: Event, cut: Versions, lost: Partition) -> None:
    """A backup in the store has all that was acknowledged before its time, and every later erasure and retraction."""
    behind = lost.lacks(cut, world.clock(restore["backup"]["takenAt"]))
    era.must("a backup is a cut", not behind, "partition", lost.p, "came back at", cut, "and is behind", behind)
    removals = [event for (p, _), event in lost.era.first.items() if p == lost.p and event["kind"] in ("erase", "retract") and event["reply"]["version"]]
    removals = [event for event in removals if event in lost.shards[event["reply"].get("shard", 0)].changes.values()]
    for removal in removals * restore["hasRemovals"]:
        sent = lost.era.began(lost.p, removal["id"])
        back = sum((shard.targets(removal) & (shard.born <= shard.least(sent)) & shard.live(cut.get(n, 0))).sum() for n, shard in lost.shards.items())
        era.must("no backup undoes a removal", not back, back, "drops of", removal["path"], "came back")


def check(era: Era, partitions: list[Partition], lost: list[Partition]) -> None:
    exports = defaultdict(list)
    for page in era.good("export"):
        exports[page["export"]].append(page)
    for pages in (pages for pages in exports.values() if "link" not in pages[-1]["head"]):
        check_export(era, pages, partitions[pages[0]["p"]])
    for event in era.good("cut"):
        check_cut(era, event, partitions[event["p"]])
    for event in (event for event in era.of["export"] + era.of["cut"] if event["code"]):
        era.must("nothing acknowledged is lost", event["code"] != 409, event["path"], event["reply"].get("detail"))
    for backup in era.of["backup"]:
        check_backup(era, backup, partitions)
    for restore in (restore for restore in era.of["restore"] if "backup" in restore):
        for p, cut in restored_cuts(era, lost).items():
            check_stored_cut(era, restore, cut, lost[p])
