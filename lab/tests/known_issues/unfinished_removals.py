"""Retractions, erasures and purges that leave something behind, or take too much."""
import hashlib
import shutil

import numpy as np

from cases import open_bug
from cluster import WORK, Node, batch, depot, kill, places, spawn, square
from sharding import answer, exit_code, lone_node, split, write_csv
from two_faulty_disks import describe_plan

KEPT_ROWS = [[40.1, -100.1], [40.2, -100.2]]


@open_bug("LD13", "part of the load is saved; the same command exits with 1, and retract with 1")
def interrupted_command_whose_order_changes() -> str:
    node, rows = lone_node(), 1_500_000
    file = write_csv("table.csv", places(rows).round(6).tolist())
    options = "--command", f"head -n 1 {file}; tail -n +2 {file} | shuf", "--partition", 0, "--load", "monday"

    def saved() -> int:
        return sum(load["savedRows"] for load in answer(node, "GET", "/v1/loads?id=monday")[1]["loads"])
    first = spawn("ingest", *options, "--url", node.url)
    while first.poll() is None and not saved():
        pass  # The whole load may take less than a pause.
    first.terminate()
    first.wait()
    assert 0 < saved() < rows
    again, undone = exit_code(node, "ingest", *options), exit_code(node, "retract", *options)
    part = {0: "none", rows: "all"}.get(saved(), "part")
    return f"{part} of the load is saved; the same command exits with {again}, and retract with {undone}"


@open_bug("LD11b", "the retracted batch gets 409, and 200 after a restore")
def retraction_before_its_batch_and_a_restore() -> str:
    node, path, body = lone_node(), "/v1/partitions/0/batches/late", batch(places(10, 1))
    node.save(0, "first", places(10))
    assert answer(node, "POST", f"{path}/retract", body)[0] == 404
    before = answer(node, "PUT", path, body)[0]
    depot("backup", "--out", WORK / "backup", "--url", node.url)
    kill([node])
    shutil.rmtree(node.dir)
    node = lone_node()
    depot("restore", WORK / "backup", "--url", node.url)
    return f"the retracted batch gets {before}, and {answer(node, 'PUT', path, body)[0]} after a restore"


@open_bug("LD8b", r"its parts get \[200, 409\]; a complete plan has 7000 of 7005 drops")
def small_part_of_a_large_erasure() -> str:
    node = lone_node(2)
    node.save(0, "few", [*places(2000), *[[45, -110]] * 5])
    node.save(1, "many", [[45, -110]] * 5000)
    codes = [answer(node, "PUT", f"/v1/partitions/{partition}/erasures/e", square(45, -110))[0] for partition in (0, 1)]
    return f"its parts get {codes}; {describe_plan(node, 7005)}"


def open_load(node: Node, name: str, address: list[float]) -> int:
    digest = hashlib.sha256(np.asarray([*KEPT_ROWS, address], ">f8").tobytes()).hexdigest()
    return answer(node, "PUT", f"/v1/partitions/0/loads/{name}", {"rows": 3, "batchRows": 2, "sha256": digest})[0]


def save_load(node: Node, name: str, address: list[float]) -> set[int]:
    """Returns the shards that its two batches went to."""
    assert open_load(node, name, address) == 200
    replies = [answer(node, "PUT", f"/v1/partitions/0/loads/{name}/batches/{index}", batch(rows)) for index, rows in enumerate([KEPT_ROWS, [address]])]
    assert all(code == 200 for code, _ in replies), replies
    return {reply.get("shard", 0) for _, reply in replies}


def guesses_after_a_purge(node: Node, name: str, address: list[float]) -> str:
    node.erase_and_purge(*address)
    return f"three guesses got {[open_load(node, name, [address[0] + error, address[1]]) for error in (-1e-6, 0, 1e-6)]}"


@open_bug("RM3a", r"three guesses got \[409, 200, 409\]")
def small_load_in_two_shards() -> str:
    node = lone_node()
    split(node, 2)
    loads = ((f"day-{number}", [37 + number / 10, -95.5]) for number in range(20))
    return guesses_after_a_purge(node, *next(load for load in loads if len(save_load(node, *load)) == 2))


@open_bug("RM3b", r"three guesses got \[409, 200, 409\]")
def small_load_that_was_closed_with_no_rows() -> str:
    node, address = lone_node(), [37.5, -95.5]
    save_load(node, "second-try", address)
    assert open_load(node, "first-try", address) == 200
    node.insist("POST", "/v1/partitions/0/loads/first-try/close")
    return guesses_after_a_purge(node, "first-try", address)
