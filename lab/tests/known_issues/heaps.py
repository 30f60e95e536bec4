"""Legal questions on small heaps, none of which may end in an OutOfMemoryError."""
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from cases import mended
from cluster import Node, batch, depot, formed, places, road_grid, until

SMALL_MACHINE = "-XX:MaxRAM=512m"
NONE_ENDED = "0 data nodes and 0 planners ran out of heap"


def split_cluster(partitions, data_jvm, planner_jvm="-XX:MaxRAM=2g", planner_count=1):
    data = [Node(number, "--partitions", partitions, "--roles", "data,catalog", jvm=data_jvm) for number in range(3)]
    planners = [Node(3 + number, "--partitions", partitions, "--roles", "planner", jvm=planner_jvm) for number in range(planner_count)]
    formed(data + planners)
    return data, planners


def out_of_heap(nodes):
    return sum("OutOfMemoryError" in node.log() for node in nodes)


def ask(data, planners, **question):
    """Up to three times, since a busy machine may refuse the question before the heap is full."""
    assert not out_of_heap(data + planners), "the heap was too small even without the question"
    for _ in range(3):
        if not out_of_heap(data + planners):
            data[0].plan(**question)
    return f"{out_of_heap(data)} data nodes and {out_of_heap(planners)} planners ran out of heap"


def require_a_plain_plan(node):
    assert until(lambda: node.plan(k=10, seconds=60, factor=2.1)[0] == 201)


@mended("K42", NONE_ENDED)
def part_of_a_month():
    """Heaps of 128 MiB hold 10 million places of one month. A question takes 29 of its 30 days."""
    data, planners = split_cluster(1, "-Xmx128m")
    days = np.datetime64("2026-11-01").astype(int) + np.arange(62500) % 30
    for number in range(160):
        planners[0].save(0, f"b{number}", places(62500, number), days)
    require_a_plain_plan(planners[0])
    return ask(data, planners, k=10, seconds=90, factor=2.1, since="2026-11-01", until="2026-11-29")


@mended("LE11", NONE_ENDED)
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


@mended("LI5", NONE_ENDED)
def map_that_just_fits():
    """A planner of 256 MiB accepts a map of 71 MiB, and gets a question with a drop at every stop."""
    file, stops = road_grid(228)
    data, planners = split_cluster(1, SMALL_MACHINE, SMALL_MACHINE)
    data[0].save(0, "drops", stops)
    depot("roads", "add", file, "--name", "country", "--url", data[0].url)
    return ask(data, planners, k=200, seconds=40, factor=2, roads="country")


@mended("LI6", NONE_ENDED)
def many_sites():
    """Two planners of 256 MiB get one question for 100,000 sites over a million drops."""
    data, planners = split_cluster(2, SMALL_MACHINE, SMALL_MACHINE, planner_count=2)
    for partition in range(2):
        data[0].save(partition, "drops", places(500000, partition).round(6))
    require_a_plain_plan(data[0])
    return ask(data, planners, k=100000, seconds=120, factor=2, capacity="2x")
