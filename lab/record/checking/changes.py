"""The promises about batches and removals: their answers, their order, and their refusals."""
import re

import world
from world import Event

from .history import Partition
from .record import CHANGES, NEVER, Era

MAX_UNTOLD_VERSIONS = 3  # in shard 0: its seal, and the expiry and the erasures' ids with which an added partition opens


def answer(event: Event) -> Event:
    return {key: value for key, value in event["reply"].items() if key in ("partition", "shard", "version", "drops", "removed")}


def oldest_day(era: Era, batch: Event) -> int:
    days = world.rows(batch["spec"], len(era.places))[2]
    return int(days[days > 0].min(initial=NEVER))


def check_answers(era: Era, partitions: list[Partition]) -> None:
    keeps_versions = any("backup" in restore for restore in era.of["restore"])
    for event in era.good(*CHANGES):
        first, restored = era.first[event["p"], event["id"]], partitions[event["p"]].inherited.get(event["id"])
        replayed = event["head"].get("idempotent-replayed") == "true"
        era.must("the same answer", answer(event) == answer(first), event["path"], answer(first), "then", answer(event))
        if restored and keeps_versions:
            era.must("counts once after a restore", answer(event) == answer(restored), event["path"], answer(restored), "then", answer(event))
        if event["kind"] == "batch":
            era.must("saved whole", event["reply"]["drops"] == event["spec"]["n"], event["path"], event["reply"])
            if restored or first["t1"] < event["t0"]:
                era.must("counts once after a restore" if restored else "the same answer", replayed, event["path"], "is no replay")
    for event in era.of["other"]:
        if event["code"] in (200, 409):
            era.must("the same answer", event["code"] == 409, event["path"], "took other rows")


def check_order(era: Era, partition: Partition) -> None:
    for number, shard in list(partition.shards.items()):
        name = f"shard {partition.p}/{number}"
        for change in shard.times:
            least = shard.least(change.start)
            era.must("nothing acknowledged is lost", change.version > least, name, "gave", change.version, "after", least)
        untold = [version for version in range(shard.base + 1, shard.top() + 1) if version not in shard.changes]
        removals = sum(event["kind"] in ("erase", "expire") for (p, _), event in era.first.items() if p == partition.p)
        era.must("one change a version", len(untold) <= (1 + removals if number else MAX_UNTOLD_VERSIONS), name, "has versions of no change:", untold)
        batches = [event for event in shard.changes.values() if event["kind"] == "batch"]
        children = [partition.shards[child] for child in (2 * number + 1, 2 * number + 2) if child in partition.shards]
        sealed = min([NEVER] + [change.end for child in children for change in child.times])
        for batch in batches:
            began = era.began(partition.p, batch["id"])
            era.must("a sealed shard takes no batch", began < sealed, batch["path"], "is in", name)
            if month := partition.expired_before(began):
                era.must("expired dates stay out", oldest_day(era, batch) >= world.day(month), batch["path"], "was saved after the expiry of", month)
        if month := partition.expired_before(NEVER):
            era.must("expired dates stay out", not (shard.targets({"month": month}) & shard.live(NEVER - 1)).any(), name, "keeps drops before", month)
        for version, event in shard.changes.items():
            if event["kind"] == "retract":
                taken = (shard.died == version).sum()
                era.must("removals are exact", taken == event["reply"]["removed"], event["path"], event["reply"], "should take", taken)


def check_refusals(era: Era, eras: list[Era], partitions: list[Partition]) -> None:
    """A change is refused only for a reason that the manual gives."""
    def sent(p: int, path: str, time: float) -> bool:
        return any(other.began(p, path) < time for other in eras)

    def expired(batch: Event, time: float) -> bool:
        months = {event["id"][9:] for other in eras for event in other.of["expire"] + other.commands("expire") if event["t0"] < time}
        return oldest_day(era, batch) < max([0, *map(world.day, months)])

    purged = min(other.purge_began() for other in eras)
    for event in (event for kind in CHANGES for event in era.of[kind] if event["code"] in (400, 404, 409, 410)):
        p, detail, load, end = event["p"], event["reply"]["detail"], f"loads/{event.get('load')}", event["t1"]
        saved = partitions[p].made(event["id"]) is not None
        if event["kind"] in ("erase", "expire"):
            reason = ("expect" in detail or "Finish the upgrade" in detail) and era.acknowledged(p, event["id"]) > event["t0"]
        elif event["kind"] == "retract":
            reason = purged < end and "purge" in detail or event["code"] == 404 and era.number and not partitions[p].made(event["id"].removesuffix("/retract"))
        elif event["code"] == 410:
            reason = purged < end and answer(event) == answer(era.first[p, event["id"]])
        elif "closed with 0 of" in detail and any(expired(other, end) for other in era.of["batch"] if other.get("load") == event["load"]):
            reason = not saved
        else:
            reason = sent(p, load + "/retract", end) or not saved and (sent(p, load + "/close", end) or expired(event, end))
            reason = reason or event["code"] == 404 and era.number and era.acknowledged(p, load) > event["t0"]
        era.must("refusals are true", reason, event["path"], event["code"], detail)
    for event in era.of["bad"]:
        if event["code"] not in (0, 429, 503):
            era.must("bad requests are refused", event["code"] == event["expected"], event["path"], event["code"], event["reply"])


def check_dry_runs(era: Era, partitions: list[Partition]) -> None:
    for event in era.good("dry"):
        if event["of"] == "retract" or era.began(event["p"], event["id"]) > event["t1"]:
            always, ever = partitions[event["p"]].count_between(lambda shard: shard.targets(event), event["t0"], event["t1"])
            era.must("dry runs are exact", always <= event["reply"]["removed"] <= ever, event["path"], event["reply"], "should be", always, "to", ever)


def check_commands(era: Era) -> None:
    run_before = set()
    for command in era.commands("ingest", "retract"):
        told = re.search(r"(?:Saved|Retracted) ([\d,]+)", command["text"])
        count = int(told[1].replace(",", "")) if told else 0
        if command["exit"] == 0 and (first := era.first.get((command["p"], command["id"]))):
            true = first["reply"].get("removed", command["rows"])
            era.must("commands count truly", count == true or count == 0 and command["id"] in run_before, command["id"], command["text"], "should be", true)
            if command["words"][0] == "ingest":
                era.must("commands count truly", first["code"] == 410 or first["head"].get("idempotent-replayed"), command["id"], "was not saved by it")
        run_before.add(command["id"])
    for command in (command for command in era.commands("expire") if command["exit"] == 0):
        later = [event for (p, path), event in era.first.items() if event["kind"] == "batch" and era.began(p, path) > command["t1"]]
        stale = [event["path"] for event in later if oldest_day(era, event) < world.day(command["words"][2])]
        era.must("expired dates stay out", not stale, stale, "came after", command["words"])


def check(era: Era, eras: list[Era], partitions: list[Partition]) -> None:
    check_answers(era, partitions)
    for partition in partitions:
        check_order(era, partition)
    check_refusals(era, eras, partitions)
    check_dry_runs(era, partitions)
    check_commands(era)
    for event in era.good("expiry"):
        least = partitions[event["p"]].expired_before(event["t0"])
        era.must("expired dates stay out", event["reply"].get("before", "") >= least, event["path"], event["reply"], "after", least)
