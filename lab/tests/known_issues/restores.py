"""Restores, take-overs and erasures, across added partitions."""
import json
import os
import shutil

from cases import mended
from cluster import DEPOT, WORK, Node, depot, kill, places, spawn, square, start, until
from rollbacks import verdict_on_plans, with_store

HOME = [[10.5, 10.5]]


def alone(partitions: int, number: int = 0, launcher: str = DEPOT) -> Node:
    """A cluster of one node, on whatever that node's directory has."""
    (WORK / "store").mkdir(exist_ok=True)
    node = Node(number, "--partitions", partitions, "--single-copy", "--backup-store", WORK / "store", "--backup-every-hours", 0, launcher=launcher)
    node.options[node.options.index("--seeds") + 1] = f"127.0.0.1:{node.port}"
    node.start()
    node.insist("GET", "/readyz")
    assert until(lambda: node.status().get("state") == "healthy")
    return node


def destroy(nodes: list[Node]) -> None:
    kill(nodes)
    for node in nodes:
        shutil.rmtree(node.dir)


def erased(node: Node, partition: int) -> int:
    request = "PUT", f"/v1/partitions/{partition}/erasures/ticket", square(*HOME[0])
    node.insist(*request)
    return node.call(*request)[1]["removed"]


def add_partition_with_a_drop(node: Node, launcher: str = DEPOT) -> None:
    depot("admin", "add-partitions", 1, "--url", node.url, launcher=launcher)
    node.save(1, "later", HOME)


@mended("VO2", r"it took 1 from the added partition")
def erasure_that_was_first_refused() -> str:
    node = alone(1)
    node.insist("POST", "/v1/admin/restore/begin", {"partitions": [0]})
    node.insist("PUT", "/v1/admin/partitions/0/restores/restore-" + "ab" * 16, {"rows": 1, "sha256": "ab" * 32, "restore": True})
    assert node.call("PUT", "/v1/partitions/0/erasures/ticket", square(*HOME[0]))[0] == 503
    depot("admin", "abandon-restore", "--accept-risk", "--url", node.url)
    add_partition_with_a_drop(node)
    erased(node, 0)
    return f"it took {erased(node, 1)} from the added partition"


@mended("VO4", r"it took 0 from the added partition")
def erasure_after_a_restore_without_partition_0(restored_before: bool = False, launcher: str = DEPOT) -> str:
    node = alone(1, launcher=launcher)
    node.save(0, "first", places(1000))
    erased(node, 0)
    if restored_before:
        depot("backup", "--out", WORK / "files", "--url", node.url, launcher=launcher)
        destroy([node])
        node = alone(1, launcher=launcher)
        depot("restore", WORK / "files", "--url", node.url, launcher=launcher)
    add_partition_with_a_drop(node, launcher)
    depot("backups", "take", "--url", node.url, launcher=launcher)
    destroy([node])
    largest = max((WORK / "store/data").iterdir(), key=lambda file: file.stat().st_size)
    largest.write_bytes(bytes(largest.stat().st_size))
    node = alone(2, launcher=launcher)
    assert spawn("backups", "restore", "--url", node.url, launcher=launcher).wait() == 1
    depot("admin", "abandon-restore", "--accept-risk", "--url", node.url, launcher=launcher)
    if launcher != DEPOT:
        kill([node])
        node = alone(2)
        assert until(lambda: node.status().get("formatLevel", 0) > 6)
        assert until(lambda: "that is now noted" in node.log())
    assert until(lambda: node.status().get("drops") == 1, 30), "partition 1 was not restored"
    erased(node, 0)
    code, body = node.call("PUT", "/v1/partitions/1/erasures/ticket", square(*HOME[0]))
    if code == 409 and "an abandoned restore" in body["detail"]:
        before = node.status()["drops"]
        (WORK / "home.json").write_text(json.dumps(square(*HOME[0])))
        spawn("erase", "--within", WORK / "home.json", "--url", node.url).wait()  # It fails at the store, which is not this cluster's.
        until(lambda: node.status()["drops"] == 0, 10)
        return f"it is refused and leaves {before}; a new one leaves {node.status()['drops']}"
    return f"it took {erased(node, 1)} from the added partition"


@mended("VG4", r"it is refused and leaves 1; a new one leaves 0")
def the_same_for_an_erasure_from_before_another_restore() -> str:
    return erasure_after_a_restore_without_partition_0(restored_before=True)


@mended("VG4b", r"it is refused and leaves 1; a new one leaves 0")
def the_same_if_an_old_release_abandoned_the_restore() -> str:
    return erasure_after_a_restore_without_partition_0(launcher=os.environ["OLD"])


@mended("VO5", r"plans are refused for the loss, a partial one lacks \[1\], and a backup exits with 1")
def lost_partition_that_cannot_be_added_again() -> str:
    nodes = with_store()
    node = nodes[0]
    node.save(0, "first", places(10))
    kill(nodes)
    for each in nodes:
        shutil.copytree(each.dir, f"{each.dir}-old")
    nodes = with_store()
    add_partition_with_a_drop(node)
    depot("backups", "take", "--url", node.url)
    destroy(nodes)
    for each in nodes:
        shutil.move(f"{each.dir}-old", each.dir)
    start(nodes[:2])
    assert all(until(each.status) for each in nodes[:2])
    assert until(lambda: spawn("admin", "lost", "n2", "--accept-risk", "--url", node.url).wait() == 0)
    until(lambda: node.status().get("missing"), 60)
    verdict = verdict_on_plans(node)
    code, plan = node.plan(k=1, seconds=1, allowPartial=True)
    lacking = plan["missing"] if code == 201 else plan
    return f"{verdict}, a partial one lacks {lacking}, and a backup exits with {spawn('backup', '--out', WORK / 'b', '--url', node.url).wait()}"


@mended("VO6", r"plans are refused for the loss")
def disk_from_before_a_take_over(launcher: str = DEPOT) -> str:
    node = alone(1, launcher=launcher)
    node.save(0, "first", places(10))
    depot("backups", "take", "--url", node.url, launcher=launcher)
    destroy([node])
    kill([alone(1, launcher=launcher)])
    shutil.copytree(node.dir, WORK / "old")
    node = alone(1, launcher=launcher)
    depot("backups", "restore", "--take-over", "--url", node.url, launcher=launcher)
    destroy([node])
    shutil.move(WORK / "old", node.dir)
    node = alone(1)
    node.save(0, "later", HOME)
    return verdict_on_plans(node)


@mended("VO6b", r"plans are refused for the loss")
def disk_from_before_a_take_over_by_an_old_release() -> str:
    return disk_from_before_a_take_over(os.environ["OLD"])


@mended("VO7", r"the take-over exits with 1")
def take_over_of_a_backup_that_has_grown() -> str:
    real, spare = alone(1), alone(2, number=1)
    real.save(0, "first", places(10))
    depot("backups", "take", "--url", real.url)
    depot("backups", "restore", "--url", spare.url)
    add_partition_with_a_drop(real)
    (WORK / "1.csv").write_text("lat,lon\n1,2\n")
    for command in ("ingest", "retract"):
        depot(command, WORK / "1.csv", "--partition", 1, "--url", real.url)
    kill([real])
    return f"the take-over exits with {spawn('backups', 'restore', '--take-over', '--url', spare.url).wait()}"


@mended("VO9", r"the take-over exits with 0")
def take_over_of_a_restore_by_an_old_release() -> str:
    node = alone(1, launcher=os.environ["OLD"])
    node.save(0, "first", places(10))
    depot("backups", "take", "--url", node.url, launcher=os.environ["OLD"])
    destroy([node])
    node = alone(1, launcher=os.environ["OLD"])
    depot("backups", "restore", "--url", node.url, launcher=os.environ["OLD"])
    kill([node])
    return f"the take-over exits with {spawn('backups', 'restore', '--take-over', '--url', alone(1).url).wait()}"


@mended("WO5", r"the restore exits with 0")
def resuming_an_old_release_s_restore_of_a_restored_cluster() -> str:
    old = os.environ["OLD"]
    node = alone(1, launcher=old)
    for generation in range(2):
        node.save(0, f"generation-{generation}", places(1000, generation))
        depot("backups", "take", "--url", node.url, launcher=old)
        destroy([node])
        node = alone(1, launcher=old)
        if generation == 0:
            depot("backups", "restore", "--take-over", "--url", node.url, launcher=old)
    runs = {file: file.read_bytes() for file in (WORK / "store/data").iterdir() if file.stat().st_size > 4000}
    for file, content in runs.items():
        file.write_bytes(bytes(len(content)))
    assert spawn("backups", "restore", "--url", node.url, launcher=old).wait() == 1
    assert node.status().get("missing"), "the restore has not begun"
    for file, content in runs.items():
        file.write_bytes(content)
    kill([node])
    node.launcher = DEPOT
    node.start()
    assert until(lambda: node.status().get("formatLevel", 0) > 5)
    return f"the restore exits with {spawn('backups', 'restore', '--url', node.url).wait()}"


@mended("WO8", r"it exits with 1, and the restore stays unfinished")
def abandoning_at_a_node_of_an_old_release() -> str:
    node = alone(1, launcher=os.environ["OLD"])
    node.insist("POST", "/v1/admin/restore/begin", {"partitions": [0]})
    code = spawn("admin", "abandon-restore", "--accept-risk", "--url", node.url).wait()
    return f"it exits with {code}, and the restore {'stays unfinished' if 'has not finished' in str(node.status()) else 'has ended'}"
