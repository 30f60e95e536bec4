"""Rebuilds every version of every shard from the acknowledgments.

No reply names the version of a seal, or that of an erasure or expiry outside shard 0. Those are the gaps between the known versions. A removal is
placed in a gap that agrees with the times of all that clients saw of the shard, such that its counts in all shards add up to the one that it answered."""
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

import world
from world import Array, Event, Rows

from .record import CHANGES, NEVER, Era, table
from .scope import in_scope

Versions = dict[int, int]  # by shard; one that is not listed is at version 0


@dataclass(frozen=True)
class Sighting:
    """A shard had this version at some moment between two times. If that was a read, it counted `drops` in the scope of `question`."""
    version: int
    start: float
    end: float
    drops: int | None = None
    question: Event = field(default_factory=dict)


def shards_of(entry: Event) -> list[Event]:
    """Of a partition's entry in a plan."""
    return entry.get("shards") or [dict(entry, shard=0)]


def versions_of(entry: Event) -> Versions:
    """Of a partition's entry in a plan, or in a backup, which lists every shard but the first."""
    versions = {shard["shard"]: shard["version"] for shard in entry.get("shards", [])}
    return {0: entry["version"] - sum(versions.values()), **versions}


class Shard:
    def __init__(self, places: Array) -> None:
        self.places = places
        self.base = 0  # the version at which a restore left it
        self.changes: dict[int, Event] = {}
        self.times: list[Sighting] = []  # of the changes
        self.reads: list[Sighting] = []
        self.rows_of: dict[str, slice] = {}  # by the batch's path
        self.place, self.weight, self.day, self.born, self.died = (np.zeros(0, int) for _ in range(5))

    def inherit(self, lost: "Shard", version: int) -> None:
        count = int((lost.born <= version).sum())
        self.place, self.weight, self.day, self.born = lost.place[:count], lost.weight[:count], lost.day[:count], np.zeros(count, int)
        self.died = np.where(lost.died[:count] <= version, 0, NEVER)
        self.rows_of = {path: rows for path, rows in lost.rows_of.items() if rows.stop <= count}

    def add_batches(self) -> None:
        columns, count = [(self.place, self.weight, self.day, self.born, self.died)], len(self.born)
        for version, event in sorted(self.changes.items()):
            if event["kind"] == "batch":
                size = event["spec"]["n"]
                columns.append((*world.rows(event["spec"], len(self.places)), np.full(size, version), np.full(size, NEVER)))
                self.rows_of[event["id"]], count = slice(count, count + size), count + size
        self.place, self.weight, self.day, self.born, self.died = (np.concatenate(column) for column in zip(*columns))

    def targets(self, removal: Event) -> Array:
        """The rows of any version that the removal describes."""
        if "box" in removal:
            return world.inside(self.places, removal["box"])[self.place]
        if "month" in removal:
            return (self.day > 0) & (self.day < world.day(removal["month"]))
        rows = np.zeros(len(self.born), bool)
        rows[self.rows_of.get(removal["id"].removesuffix("/retract"), slice(0))] = True
        return rows

    def apply(self, removal: Event, version: int) -> None:
        self.died[self.targets(removal) & self.live(version)] = version

    def live(self, version: int) -> Array:
        return (self.born <= version) & (version < self.died)

    def rows(self, version: int) -> Rows:
        live = self.live(version)
        return self.place[live], self.weight[live], self.day[live]

    def least(self, time: float) -> int:
        """The version that acknowledgments had promised by then."""
        return max([0] + [change.version for change in self.times if change.end < time])

    def most(self, time: float) -> int:
        """The highest version that it can have had then."""
        return min([NEVER] + [change.version for change in self.times if change.start > time]) - 1

    def top(self) -> int:
        return max([self.base] + [seen.version for seen in self.times + self.reads])

    def placements(self, removal: Event, start: float, end: float) -> list[tuple[int | None, int, int]]:
        """Each version that the removal may have here, or None if it may have never come; the drops that it then takes; and the reads that disagree."""
        seen, targets = self.times + self.reads, self.targets(removal)
        after = max([self.base] + [one.version for one in seen if one.end < start])
        by = min([self.top()] + [one.version for one in seen if one.start > end])
        during = [read for read in self.reads if read.drops is not None and after < read.version <= by and read.start <= end]
        scopes = [self.live(read.version) & in_scope(read.question, self.places[self.place], self.day) for read in during]

        def placed(version: int | None) -> tuple[int | None, int, int]:
            taken = targets & self.live(version) if version else np.zeros(len(targets), bool)
            counts = [(scope & ~taken).sum() if version and version <= read.version else scope.sum() for read, scope in zip(during, scopes)]
            return version, int(taken.sum()), sum(count != read.drops for count, read in zip(counts, during))
        may_pass = not (targets & self.live(after) & self.live(by)).any()
        return [placed(None)] * may_pass + [placed(version) for version in range(after + 1, by + 1) if version not in self.changes]


class Partition:
    def __init__(self, era: Era, p: int) -> None:
        self.era, self.p = era, p
        self.shards: dict[int, Shard] = defaultdict(lambda: Shard(era.places))
        self.inherited: dict[str, Event] = {}  # the lost cluster's changes that its backup has, by their paths

    def inherit(self, lost: "Partition", cut: Versions) -> None:
        self.inherited |= lost.inherited
        for number, version in cut.items():
            self.shards[number].inherit(lost.shards[number], version)
            self.inherited |= {event["id"]: event for at, event in lost.shards[number].changes.items() if at <= version}

    def rebuild(self) -> None:
        era, p = self.era, self.p
        for event in (event for (at, path), event in era.first.items() if at == p and event["kind"] in CHANGES and path not in self.inherited):
            shard, version = self.shards[event["reply"].get("shard", 0)], event["reply"]["version"]
            if version > shard.base or event["kind"] == "batch":
                holder = shard.changes.setdefault(version, event)
                era.must("one change a version", holder is event and version > shard.base, event["path"], "has the version of", holder["path"], event["reply"])
                shard.times.append(Sighting(version, era.began(p, event["id"]), event["t1"]))
        for shard in self.shards.values():
            shard.add_batches()
            for version, event in shard.changes.items():
                if event["kind"] == "retract":
                    shard.apply(event, version)
        for version, event in sorted(self.shards[0].changes.items()):
            if event["kind"] in ("erase", "expire"):
                self._place(event, version)

    def _place(self, removal: Event, root_version: int) -> None:
        start, end, root = self.era.began(self.p, removal["id"]), removal["t1"], self.shards[0]
        best: dict[int, tuple[int, Versions]] = {int((root.targets(removal) & root.live(root_version)).sum()): (0, {})}  # by the drops taken so far
        placements = {number: shard.placements(removal, start, end) for number, shard in self.shards.items() if number}
        for number, options in placements.items():
            children = [child for child in (2 * number + 1, 2 * number + 2) if child in placements]
            restored_sealed = any(self.shards[child].base for child in children)
            if not restored_sealed and any(version for child in children for version, _, _ in placements[child]):
                options = options[::-1]  # Of two gaps that fit, the first is the seal, since the removal went on to a child.
            self.era.must("removals are exact", options, removal["path"], "has no version in shard", number)
            sums: dict[int, tuple[int, Versions]] = {}
            for total, (misfits, chosen) in best.items():
                for version, taken, disagree in options or [(None, 0, 0)]:
                    if misfits + disagree < sums.get(total + taken, (NEVER,))[0]:
                        sums[total + taken] = misfits + disagree, chosen | ({number: version} if version else {})
            best = sums
        total = min(best, key=lambda total: abs(total - removal["reply"]["removed"]))
        self.era.must("removals are exact", total == removal["reply"]["removed"], removal["path"], removal["reply"], "should take one of", sorted(best))
        root.apply(removal, root_version)
        for number, version in best[total][1].items():
            self.shards[number].apply(removal, version)
            if (self.shards[number].died == version).any():
                self.shards[number].times.append(Sighting(version, start, end))

    def rows(self, versions: Versions) -> Rows:
        place, weight, day = (np.concatenate(column) for column in zip(*(self.shards[n].rows(versions.get(n, 0)) for n in {0, *self.shards})))
        return place, weight, day

    def least(self, time: float) -> Versions:
        return {number: shard.least(time) for number, shard in self.shards.items()}

    def lacks(self, versions: Versions, time: float) -> Versions:
        """The shards in which a cut is behind what was acknowledged by then."""
        return {number: least for number, least in self.least(time).items() if versions.get(number, 0) < least}

    def count_between(self, rows: Callable[[Shard], Array], start: float, end: float) -> tuple[int, int]:
        """How many of some rows were there all the time, and how many at any time."""
        always = ever = 0
        for shard in self.shards.values():
            chosen, least, most = rows(shard), shard.least(start), shard.most(end)
            always += (chosen & (shard.born <= least) & (shard.died > most)).sum()
            ever += (chosen & (shard.born <= most) & (shard.died > least)).sum()
        return always, ever

    def made(self, path: str) -> tuple[int, int] | None:
        """The shard and the version of a change; 0 for one that was restored."""
        event = self.inherited.get(path) or self.era.first.get((self.p, path))
        if not event or not event["reply"]["version"]:
            return None
        return event["reply"].get("shard", 0), 0 if path in self.inherited else event["reply"]["version"]

    def expired_before(self, time: float) -> str:
        """The latest month whose expiry was acknowledged by then."""
        done = [event for (p, _), event in self.era.first.items() if p == self.p and event["t1"] < time] + list(self.inherited.values())
        return max([""] + [event["month"] for event in done if event["kind"] == "expire"])


def restored_cuts(era: Era, lost: list[Partition]) -> dict[int, Versions]:
    """For each partition, the versions of the lost cluster that were restored. A backup's files name them.
    A stored backup keeps them, but for the later removals that took nothing, which it appends."""
    def stored_version(p: int, seen: Event) -> int:
        shard = lost[p].shards[seen["shard"]]
        return next((version for version in range(seen["version"], shard.base - 1, -1) if shard.live(version).sum() == seen["drops"]), seen["version"])

    restore = era.of["restore"][0]
    if "folder" in restore:
        manifest = next(event["manifest"] for event in lost[0].era.of["backup"] if event["folder"] == restore["folder"])
        return {entry["partition"]: versions_of(entry) for entry in manifest["partitions"]}
    surveys = [event for event in era.good("cut") if event.get("stage") == "restored"]
    return {event["p"]: {seen["shard"]: stored_version(event["p"], seen) for seen in event["reply"]["shards"]} for event in surveys}


def rebuild(era: Era, plans: list[Event], lost: list[Partition]) -> list[Partition]:
    partitions = [Partition(era, p) for p in range(max(era.partition_count, len(lost)))]
    for p, cut in (restored_cuts(era, lost) if lost else {}).items():
        partitions[p].inherit(lost[p], cut)
    for event in era.good("cut"):
        for seen in event["reply"]["shards"]:
            shard = partitions[event["p"]].shards[seen["shard"]]
            shard.reads.append(Sighting(seen["version"], event["t0"], event["t1"], seen["drops"]))
            if event.get("stage") == "restored":
                shard.base = seen["version"]
    starts: dict[int, float] = {}
    for page in (page for page in era.good("export") if "entry" not in page):
        drops = None if "after=" in page["path"] + page["head"].get("link", "") else drops_on(page)
        sighting = Sighting(int(page["head"]["depot-version"]), starts.setdefault(page["export"], page["t0"]), page["t1"], drops)
        partitions[page["p"]].shards[int(page["head"].get("depot-shard", 0))].reads.append(sighting)
    for backup in era.of["backup"]:
        for entry in backup["manifest"]["partitions"]:
            drops_by_shard = {shard["shard"]: shard["drops"] for shard in entry.get("shards", [])}
            for number, version in versions_of(entry).items():
                sighting = Sighting(version, backup["t0"], backup["t1"], drops_by_shard.get(number))
                partitions[entry["partition"]].shards[number].reads.append(sighting)
    for plan in plans:
        issued, published = world.clock(plan["issuedAt"]), world.clock(plan["publishedAt"])
        for entry in plan["partitions"]:
            for seen in shards_of(entry):
                partitions[entry["partition"]].shards[seen["shard"]].reads.append(Sighting(seen["version"], issued, published, seen["drops"], plan["question"]))
    for partition in partitions:
        partition.rebuild()
    return partitions


def drops_on(page: Event) -> int:
    return sum(int(row["drops"]) for row in table(page["reply"]["packed"]))
