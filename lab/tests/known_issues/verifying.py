"""True plans that `depot verify` must pass."""
from cases import mended
from cluster import WORK, depot, places, spawn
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
