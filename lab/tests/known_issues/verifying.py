"""True plans that `depot verify` must pass."""
import json

from cases import mended
from cluster import WORK, depot, places, spawn, square
from restores import alone, destroy


@mended("VO10", r"verify exited with 0")
def restored_plan_from_before_an_added_partition() -> str:
    node = alone(1)
    node.save(0, "drops", places(50))
    depot("plan", "-k", 3, "--seconds", 0, "--out", WORK / "plan", "--url", node.url)
    depot("admin", "add-partitions", 1, "--url", node.url)
    depot("backups", "take", "--url", node.url)
    destroy([node])
    node = alone(2)
    depot("backups", "restore", "--take-over", "--url", node.url)
    return f"verify exited with {spawn('verify', WORK / 'plan', '--url', node.url).wait(900)}"


def restored_plan_after(removal: list[object], later_drops: int = 0, added: int = 1) -> str:
    node = alone(1)
    node.save(0, "drops", places(50))
    depot(*removal, "--url", node.url)
    depot("plan", "-k", 3, "--seconds", 0, "--out", WORK / "plan", "--url", node.url)
    if added:
        depot("admin", "add-partitions", added, "--url", node.url)
    depot("backups", "take", "--url", node.url)
    destroy([node])
    node = alone(2)
    depot("backups", "restore", "--take-over", "--url", node.url)
    if later_drops:
        node.save(1, "later", places(later_drops))
    code = spawn("verify", WORK / "plan", "--url", node.url, log="verify").wait(900)
    return f"verify exited with {code}: {(WORK / 'verify.log').read_text()}"


@mended("WO7", r"(?s)verify exited with 0: .*")
def the_same_in_a_cluster_that_had_an_erasure() -> str:
    (WORK / "area.json").write_text(json.dumps(square(-30, 20)))
    return restored_plan_after(["erase", "--within", WORK / "area.json"])


@mended("WO7b", r"(?s)verify exited with 0: .*")
def the_same_in_a_cluster_that_had_an_expiry() -> str:
    return restored_plan_after(["expire", "--before", "2020-01"])


@mended("WO7c", r"(?s)verify exited with 0: .*")
def the_same_once_the_added_partition_has_drops() -> str:
    return restored_plan_after(["expire", "--before", "2020-01"], later_drops=1)


@mended("WO7d", r"(?s)verify exited with 0: .*")
def the_same_in_a_new_cluster_with_more_partitions() -> str:
    return restored_plan_after(["expire", "--before", "2020-01"], later_drops=1, added=0)
