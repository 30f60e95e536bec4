"""Legal questions on small heaps, none of which may end in an OutOfMemoryError."""
import re
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from cases import mended
from cluster import WORK, Node, batch, depot, formed, kill, places, road_grid, spawn, until

SMALL_MACHINE = "-XX:MaxRAM=512m"
NONE_ENDED = "0 data nodes and 0 planners ran out of heap"
STOPPED = r"422: this took more than the planner's heap of \d+ MB had free, and was stopped\. Give the planners (\d+) MB or more[^;]*"
TOO_LARGE = r"422: this needs a planner with a heap of at least \d+ MB[^;]*"
STOPS = 992_257


def split_cluster(partitions, data_jvm, planner_jvm="-XX:MaxRAM=2g", planner_count=1):
    data = [Node(number, "--partitions", partitions, "--roles", "data,catalog", jvm=data_jvm) for number in range(3)]
    planners = [Node(3 + number, "--partitions", partitions, "--roles", "planner", jvm=planner_jvm) for number in range(planner_count)]
    formed(data + planners, catalog_size=5 if planner_count > 1 else 3)
    return data, planners


def out_of_heap(nodes):
    return sum("OutOfMemoryError" in node.log() for node in nodes)


def ask(data, planners, **question):
    """Three times, since the first may not fill the heap. Says who ended, and the distinct answers."""
    assert not out_of_heap(data + planners), "the heap was too small even without the question"
    answers = {describe(*data[0].plan(**question)) for _ in range(3) if not out_of_heap(data + planners)}
    return f"{out_of_heap(data)} data nodes and {out_of_heap(planners)} planners ran out of heap; {'; '.join(sorted(answers))}"


def describe(code: int, body: Any) -> str:
    if code == 201:
        return f"a {'complete' if body['complete'] else 'partial'} plan has {body['drops']} drops"
    return f"{code}: {body['detail'] if code else body}"


def require_a_plain_plan(node):
    assert until(lambda: node.plan(k=10, seconds=60, factor=2.1)[0] == 201)


@mended("K42", f"{NONE_ENDED}; a complete plan has {160 * (62500 - 62500 // 30)} drops")
def part_of_a_month():
    """Heaps of 128 MiB hold 10 million places of one month. A question takes 29 of its 30 days."""
    data, planners = split_cluster(1, "-Xmx128m")
    days = np.datetime64("2026-11-01").astype(int) + np.arange(62500) % 30
    for number in range(160):
        planners[0].save(0, f"b{number}", places(62500, number), days)
    require_a_plain_plan(planners[0])
    return ask(data, planners, k=10, seconds=90, factor=2.1, since="2026-11-01", until="2026-11-29")


@mended("LE11", f"{NONE_ENDED}; a complete plan has {32 * 40 * 62500} drops")
def small_retractions():
    """Heaps of 128 MiB hold 32 partitions of 2.5 million drops. A batch of 16,000 is retracted from each."""
    data, planners = split_cluster(32, "-Xmx128m")

    def rows(partition, number):
        return places(62500 if number else 16000, [partition, number]).round(5)

    def fill(partition):
        for number in range(41):
            data[partition % 3].save(partition, f"b{number}", rows(partition, number))
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(fill, range(32)))
    require_a_plain_plan(planners[0])
    for partition in range(32):
        data[partition % 3].insist("POST", f"/v1/partitions/{partition}/batches/b0/retract", batch(rows(partition, 0)))
    return ask(data, planners, k=10, seconds=60, factor=2.1)


def restart(planner: Node, heap_megabytes: str) -> None:
    kill([planner])
    planner.jvm = f"{SMALL_MACHINE} -Xmx{heap_megabytes}m"
    formed([planner])


@mended("LI5", f"{NONE_ENDED}; a complete plan has {STOPS} drops")
def map_that_just_fits():
    """A planner of 256 MiB refuses a map of 71 MiB. With just the heap that it names, it gets the map and a question with a drop at every stop.

    It may stop that question for want of heap, and must then answer it with the heap that it advises.
    """
    file, stops = road_grid(228)
    data, planners = split_cluster(1, SMALL_MACHINE, SMALL_MACHINE)
    data[0].save(0, "drops", stops)
    add = ("roads", "add", file, "--name", "country", "--url", data[0].url)
    assert spawn(*add).wait(900) == 1
    [least] = re.findall(r"needs a planner with a heap of at least (\d+) MB", (WORK / "commands.log").read_text())
    restart(planners[0], least)
    depot(*add)
    question = {"k": 200, "seconds": 40, "factor": 2, "roads": "country"}
    seen = ask(data, planners, **question)
    if stopped := re.fullmatch(f"{NONE_ENDED}; {STOPPED}(; a complete plan has {STOPS} drops)?", seen):
        restart(planners[0], stopped[1])
        return ask(data, planners, **question)
    return seen


@mended("LI6", f"{NONE_ENDED}(; ({TOO_LARGE}|{STOPPED}|a complete plan has 1000000 drops))+")
def many_sites():
    """Two planners of 256 MiB get one question for 100,000 sites over a million drops."""
    data, planners = split_cluster(2, SMALL_MACHINE, SMALL_MACHINE, planner_count=2)
    for partition in range(2):
        data[0].save(partition, "drops", places(500000, partition).round(6))
    require_a_plain_plan(data[0])
    return ask(data, planners, k=100000, seconds=120, factor=2, capacity="2x")


@mended("UH3", r"the covers got \[201, 201, 201\]")
def covers_for_many_sites() -> str:
    """A planner of 256 MiB gets covers for 2,000 sites, over a million drops of uneven density."""
    data, _ = split_cluster(2, "-Xmx256m", "-Xmx256m")
    data[0].save(0, "drops", places(700_000).round(6))
    data[0].save(1, "drops", np.random.default_rng(1).uniform([38, -100], [40.8, -97.2], (370_000, 2)).round(6))
    return f"the covers got {[data[0].plan(k=2000, seconds=15, cover=share)[0] for share in ('99%', '99.9%', '80%')]}"
