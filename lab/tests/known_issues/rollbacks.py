"""What only the backup store can show, and what it must be told."""
import shutil
import time

from cases import mended, open_bug
from cluster import WORK, Node, alike, batch, depot, formed, kill, places, spawn, start, until


def with_store() -> list[Node]:
    (WORK / "store").mkdir(exist_ok=True)
    return formed(alike(3, 1, "--backup-store", WORK / "store", "--backup-every-hours", 0))


def verdict_on_plans(node: Node) -> str:
    def answer() -> str:
        code, body = node.plan(k=1, seconds=0)
        return "a plan is complete" if code == 201 else "plans are refused for the loss" * ("changes were lost" in str(body))
    return until(answer)


def files_of_store() -> set:
    return {file for file in (WORK / "store/data").rglob("*") if file.is_file()}


def plans_after_rollback(damage: bool, unmounted: bool = False) -> str:
    """All disks are copied, two more batches are saved and backed up, and the copies are put back."""
    nodes = with_store()
    node = nodes[0]
    node.save(0, "first", places(10))
    depot("backups", "take", "--url", node.url)
    kill(nodes)
    for each in nodes:
        shutil.copytree(each.dir, f"{each.dir}-old")
    formed(nodes)
    for seed in (1, 2):
        earlier = files_of_store()
        node.save(0, f"later-{seed}", places(10, seed))
        depot("backups", "take", "--url", node.url)
    kill(nodes)
    if damage:
        (contents,) = (file for file in files_of_store() - earlier if file.read_bytes()[1:3] == b"\x1f\x8b")  # Only those are in gzip.
        contents.unlink()
    for each in nodes:
        shutil.rmtree(each.dir)
        shutil.move(f"{each.dir}-old", each.dir)
    if unmounted:
        (WORK / "store").rename(WORK / "volume")
        (WORK / "store").mkdir()
    start(nodes)
    if unmounted:
        meanwhile = verdict_on_plans(node)
        (WORK / "volume").rename(WORK / "store")
        return f"{meanwhile}; once the store is back, {verdict_on_plans(node)}"
    if damage:
        assert until(node.status)
        time.sleep(25)  # Two rounds of the schedule.
    return verdict_on_plans(node)


@mended("VB1", r"plans are refused for the loss")
def plan_before_the_first_comparison() -> str:
    return plans_after_rollback(damage=False)


@open_bug("VB1b", r"a plan is complete; once the store is back, plans are refused for the loss")
def plan_while_the_store_is_away() -> str:
    return plans_after_rollback(damage=False, unmounted=True)


@mended("VB2", r"plans are refused for the loss")
def rollback_beside_a_damaged_backup() -> str:
    return plans_after_rollback(damage=True)


@mended("WO1", r"plans are refused for the loss")
def rollback_beside_a_planner_that_keeps_running() -> str:
    """Its map says that the newest backup has been compared, and it has made a plan."""
    nodes = with_store()
    planner = Node(3, "--roles", "planner", "--backup-store", WORK / "store", "--backup-every-hours", 0)
    planner.start()
    nodes[0].save(0, "first", places(10))
    depot("backups", "take", "--url", nodes[0].url)
    assert verdict_on_plans(planner) == "a plan is complete"
    kill(nodes)
    for each in nodes:
        shutil.copytree(each.dir, f"{each.dir}-old")
    formed(nodes)
    nodes[0].save(0, "later", places(10, 1))
    depot("backups", "take", "--url", nodes[0].url)
    assert verdict_on_plans(planner) == "a plan is complete"
    kill(nodes)
    for each in nodes:
        shutil.rmtree(each.dir)
        shutil.move(f"{each.dir}-old", each.dir)
    start(nodes)
    return verdict_on_plans(planner)


@mended("VB3", r"the batch got 409")
def retraction_that_finds_no_row() -> str:
    """A load is backed up with no row, and retracted over HTTP. Its batch comes late, after a restore."""
    nodes, load = with_store(), "/v1/partitions/0/loads/wrong"
    node = nodes[0]
    node.save(0, "first", places(10))
    node.insist("PUT", load, {"rows": 10, "sha256": "ab" * 32})
    depot("backups", "take", "--url", node.url)
    earlier = files_of_store()
    node.insist("POST", f"{load}/batches/0/retract", batch(places(10, 1)))
    until(lambda: earlier - files_of_store(), 30)
    kill(nodes)
    for each in nodes:
        shutil.rmtree(each.dir)
    node = with_store()[0]
    depot("backups", "restore", "--take-over", "--url", node.url)
    return f"the batch got {node.call('PUT', f'{load}/batches/0', batch(places(10, 1)))[0]}"


@mended("WF4", r"partition 1 is founded, and a plan gets 201")
def rollback_to_before_a_partition_that_a_planner_knows() -> str:
    nodes = with_store()
    planner = Node(3, "--roles", "planner")
    planner.start()
    nodes[0].save(0, "first", places(10))
    kill(nodes)
    for each in nodes:
        shutil.copytree(each.dir, f"{each.dir}-old")
    formed(nodes)
    depot("admin", "add-partitions", 1, "--url", nodes[0].url)
    planner.save(1, "later", places(10, 1))
    depot("backups", "take", "--url", nodes[0].url)
    kill(nodes)
    for each in nodes:
        shutil.rmtree(each.dir)
        shutil.move(f"{each.dir}-old", each.dir)
    start(nodes)
    assert until(nodes[0].status)
    until(lambda: nodes[0].status().get("missing") and "to found" not in str(nodes[0].status()), 60)
    spawn("admin", "accept-loss", "--accept-risk", "--url", nodes[0].url).wait()
    state = "waits to be founded" if "to found" in str(nodes[0].status()) else "is founded"
    return f"partition 1 {state}, and a plan gets {nodes[0].plan(k=1, seconds=0)[0]}"
