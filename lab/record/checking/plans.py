"""The promises about a plan's cut: it is new enough, names every partition, never goes back, and counts exactly its versions' drops."""
import numpy as np

import world
from world import Array, Event

from .archive import Archive
from .figures import Figures, weight_of
from .history import Partition, Versions, shards_of, versions_of
from .record import Era
from .road_figures import RoadFigures
from .scope import in_area, in_scope

MAX_SECONDS_TO_PUBLISH = 5


def check_cut(era: Era, plan: Event, partitions: list[Partition], highest: dict[int, Versions]) -> None:
    name, question, issued = f"plan {plan['id']}", plan["question"], world.clock(plan["issuedAt"])
    era.must("published within 5 s", 0 <= world.clock(plan["publishedAt"]) - issued <= MAX_SECONDS_TO_PUBLISH, name, plan["issuedAt"], plan["publishedAt"])
    listed = sorted([entry["partition"] for entry in plan["partitions"]] + plan["missing"])
    due = question.get("only") or list(range(max(era.partitions_at(issued), len(listed))))
    era.must("nothing is omitted", listed == due, name, "lists", listed, "of", due)
    era.must("nothing is omitted", plan["complete"] == (not plan["missing"]) and (plan["complete"] or question["allowPartial"]), name, "lacks", plan["missing"])
    for entry in plan["partitions"]:
        p, versions = entry["partition"], versions_of(entry)
        era.must("plans include what was acknowledged", not (behind := partitions[p].lacks(versions, issued)), name, "has", entry, "after", behind)
        before = highest.get(p, {})
        era.must("versions never fall", all(versions.get(shard, 0) >= version for shard, version in before.items()), name, "has", entry, "after", before)
        highest[p] = versions


def covered_drops(era: Era, plan: Event, partitions: list[Partition]) -> tuple[Array, Array]:
    """The drops and their weight at each place, which it holds against the plan's counts."""
    name, question, promise = f"plan {plan['id']}", plan["question"], "plans count exactly"
    drops, weights, left_out = np.zeros(len(era.places), int), np.zeros(len(era.places), int), 0
    for entry in plan["partitions"]:
        partition = partitions[entry["partition"]]
        for shard in shards_of(entry):
            place, _, day = partition.shards[shard["shard"]].rows(shard["version"])
            era.must(promise, shard["drops"] == (true := in_scope(question, era.places[place], day).sum()), name, entry["partition"], shard, "should be", true)
        place, weight, day = partition.rows(versions_of(entry))
        keep = in_scope(question, era.places[place], day)
        era.must(promise, (entry["drops"], entry.get("leftOut", 0)) == (keep.sum(), (~keep).sum()), name, entry, "should be", keep.sum(), (~keep).sum())
        era.must(promise, entry["version"] == sum(shard["version"] for shard in shards_of(entry)), name, entry)
        if {"since", "until", "months"} & set(question) and "undated" not in question:
            era.must(promise, not (in_area(question, era.places[place]) & (day == 0)).any(), name, "has undated drops, but was not refused")
        drops += np.bincount(place[keep], minlength=len(drops))
        weights += np.bincount(place[keep], weight[keep], len(drops)).astype(int)
        left_out += (~keep).sum()
    era.must(promise, (plan["drops"], plan.get("leftOut", 0)) == (drops.sum(), left_out), name, plan["drops"], "should be", drops.sum())
    may_lack_weight = "weight" not in plan and (not plan["exact"] or "capacity" in plan and "cover" in plan)
    era.must(promise, weight_of(plan) == weights.sum() or may_lack_weight, name, plan.get("weight"), "should weigh", weights.sum() / 1000)
    return drops, weights


def check_refusals(era: Era, archive: Archive, partitions: list[Partition]) -> None:
    upgraded = max([0] + [event["t0"] for event in era.of["upgraded"]])
    for event in era.of["plan"]:
        question, detail = event["question"], event["reply"].get("detail", "")
        if event["code"] and event["t0"] > upgraded:  # An earlier release knows fewer questions.
            era.must("refusals are true", event["code"] != 400, question, detail)
        if event["code"] == 422 and ("out all" in detail or "no drops" in detail):
            start, scoped = archive.first_asked[event["key"]]["t0"], [partitions[p] for p in question.get("only", range(era.partitions_at(event["t0"])))]
            always = sum(one.count_between(lambda shard: in_scope(question, era.places[shard.place], shard.day), start, event["t1"])[0] for one in scoped)
            era.must("refusals are true", not always, event["key"], detail, "but", always, "were in scope all the time", question)


def check(era: Era, archive: Archive, partitions: list[Partition]) -> None:
    files: dict[int, dict[str, str]] = {}
    for event in era.good("file"):
        files.setdefault(event["plan"], {})[event["file"]] = event["reply"]["packed"]
    highest: dict[int, Versions] = {}
    digests: dict[tuple[int, int, int], str] = {}
    for plan in archive.plans_of(era):
        check_cut(era, plan, partitions, highest)
        for p, shard in ((entry["partition"], shard) for entry in plan["partitions"] for shard in shards_of(entry) if "digest" in shard):
            era.must("one change a version", digests.setdefault((p, shard["shard"], shard["version"]), shard["digest"]) == shard["digest"], p, shard)
        curve, asked = [*plan.get("smallerPlans", []), plan], archive.question_of(plan)
        for small, large in zip(curve, curve[1:]):
            falls = small["radius"] >= large["radius"] and small["lowerBound"] >= large["lowerBound"] and small["partitions"] == large["partitions"]
            era.must("a plan answers its question", falls, "plan", plan["id"], "has a curve that rises")
        for one in curve:
            drops, weights = covered_drops(era, one | {"id": plan["id"]}, partitions)
            if drops.any():
                own_files = files.get(plan["id"], {}) if one is plan else {}
                (RoadFigures if "roads" in plan else Figures)(era, one | {"id": plan["id"]}, asked, drops, weights).check(own_files)
    check_refusals(era, archive, partitions)
