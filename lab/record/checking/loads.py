"""The promises about loads: their states and counts, the days that they own, and their place in plans and in the status."""
import itertools

import world
from world import Event

from .history import Partition, Versions, versions_of
from .record import NEVER, Era

MAX_BATCHES = 5
STATUS_AGE_SECONDS = 5


class Load:
    def __init__(self, opening: Event, partition: Partition, eras: list[Era]) -> None:
        self.opening, self.partition, self.name, self.manifest = opening, partition, opening["load"], opening["manifest"]
        self.batch_rows = min(self.manifest["batchRows"], self.manifest["rows"])
        self.batches = [f"{opening['id']}/batches/{n}" for n in range(MAX_BATCHES)]
        self.retraction_began, self.closing_began = (min(era.began(partition.p, f"{opening['id']}/{step}") for era in eras) for step in ("retract", "close"))

    def rows_at(self, versions: Versions, suffix: str = "") -> int:
        """The rows that it had saved; or, with `/retract`, that it had given back."""
        made = filter(None, (self.partition.made(path + suffix) for path in self.batches))
        return self.batch_rows * sum(version <= versions.get(shard, 0) for shard, version in made)

    def net_rows_at(self, versions: Versions) -> int:
        return self.rows_at(versions) - self.rows_at(versions, "/retract")

    def is_surely_open(self, versions: Versions, time: float) -> bool:
        return 0 < self.net_rows_at(versions) < self.manifest["rows"] and self.closing_began > time


def most(partition: Partition, time: float) -> Versions:
    return {number: shard.most(time) for number, shard in partition.shards.items()}


def check_listing(era: Era, event: Event, loads: list[Load]) -> None:
    listed, partition = {load["id"]: load for load in event["reply"]["loads"]}, loads[0].partition
    before, after = partition.least(event["t0"]), most(partition, event["t1"])
    for load in (load for load in loads if load.rows_at(before) or era.acknowledged(partition.p, load.opening["id"]) < event["t0"]):
        if not era.must("loads are listed truly", shown := listed.get(load.name), event["path"], "lacks", load.name) or not shown:
            continue
        least, greatest = load.rows_at(before) - load.rows_at(after, "/retract"), load.rows_at(after) - load.rows_at(before, "/retract")
        era.must("loads are listed truly", least <= shown["savedRows"] <= greatest, event["path"], shown, "should have", least, "to", greatest, "rows")
        if shown["state"] == "retracted":
            fits = load.retraction_began < event["t1"]
        else:
            whole, closed = shown["savedRows"] == shown["rows"], load.closing_began < event["t1"] or not shown["savedRows"]
            fits = not load.rows_at(before, "/retract") and (not whole if shown["state"] == "open" else whole or closed)
            fits = fits and (shown.get("period") == load.manifest.get("period") or not shown["savedRows"])
            fits = fits and (era.number > 0 or sum(shown["rowsBySender"].values()) == shown["savedRows"])
        era.must("loads are listed truly", fits, event["path"], shown)


def check_fences(era: Era) -> None:
    retracted = {(event["p"], event["load"]): event["t1"] for event in era.good("retract")[::-1] if "load" in event}
    for event in (event for event in era.of["batch"] if "load" in event and event["code"] == 200):
        p, began = event["p"], era.began(event["p"], event["id"])
        era.must("an ended load takes no batch", retracted.get((p, event["load"]), NEVER) > event["t0"], event["path"], "is of a retracted load")
        era.must("an ended load takes no batch", era.acknowledged(p, f"loads/{event['load']}/close") > began, event["path"], "is of a closed load")


def check_periods(era: Era, loads: list[Load]) -> None:
    everything = most(loads[0].partition, NEVER)
    owners = [load for load in loads if "period" in load.manifest and load.rows_at(everything) and load.retraction_began == NEVER]
    for one, other in itertools.combinations(owners, 2):
        (first, last), (other_first, other_last) = one.manifest["period"].split(".."), other.manifest["period"].split("..")
        era.must("no two loads own one day", last < other_first or other_last < first, one.opening["path"], one.manifest, other.name, other.manifest)


def check_plan(era: Era, plan: Event, loads: list[list[Load]]) -> None:
    published = world.clock(plan["publishedAt"])
    for entry in plan["partitions"]:
        shown, versions = {load["id"]: load["savedRows"] for load in plan["openLoads"] if load["partition"] == entry["partition"]}, versions_of(entry)
        for load in loads[entry["partition"]]:
            if load.is_surely_open(versions, published) or load.name in shown:
                rows = load.net_rows_at(versions)
                may_be_open = 0 < rows < load.manifest["rows"] or rows and load.retraction_began < published
                era.must("plans show open loads", may_be_open and shown.get(load.name) == rows,
                         "plan", plan["id"], "covers", rows, "rows of", load.opening["path"], load.manifest["rows"], "but lists", shown.get(load.name))


def check_status(era: Era, event: Event, loads: list[Load]) -> None:
    partition = loads[0].partition
    shown = {load["id"] for load in event["reply"]["openLoads"] if load["partition"] == partition.p}
    cuts = partition.least(event["t0"] - STATUS_AGE_SECONDS), most(partition, event["t1"])
    for load in (load for load in loads if load.retraction_began > event["t1"] and all(load.is_surely_open(cut, event["t1"]) for cut in cuts)):
        era.must("the status shows open loads", load.name in shown or partition.p in event["reply"].get("openLoadsUnknown", []),
                 event["node"], "lacks", load.opening["path"], "at", event["t0"])


def check(era: Era, eras: list[Era], partitions: list[Partition], plans: list[Event]) -> None:
    openings = {(event["p"], event["load"]): event for other in eras for event in other.good("open")}
    loads = [[Load(opening, partition, eras) for (p, _), opening in openings.items() if p == partition.p] for partition in partitions]
    check_fences(era)
    for event in era.good("loads"):
        if loads[event["p"]] and "link" not in event["head"]:
            check_listing(era, event, loads[event["p"]])
    for some in filter(None, loads):
        check_periods(era, some)
        for event in era.good("status"):
            check_status(era, event, some)
    for plan in plans:
        check_plan(era, plan, loads)
