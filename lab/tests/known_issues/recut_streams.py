"""A stream that is read again in other portions."""
import os
import shutil

from cases import mended, open_bug
from cluster import WORK, Node, batch, depot, kill, places, spawn
from restores import alone, destroy
from sharding import healthy, lone_node

ROWS = places(200)


def send(node: Node, first: int, end: int) -> None:
    node.insist("PUT", f"/v1/partitions/0/batches/scans?firstOffset={first}&lastOffset={end - 1}", batch(ROWS[first:end]))


@mended("TF2", "the cluster has all 200 rows, and the purge exits with 0")
def purge_after_a_stream_is_read_again() -> str:
    node = alone(1)
    for first, end in (0, 100), (100, 200):
        send(node, first, end)
        depot("backups", "take", "--url", node.url)
    destroy([node])
    node = alone(1)
    depot("backups", "restore", "--id", 1, "--take-over", "--url", node.url)
    send(node, 100, 150)
    send(node, 150, 200)
    return f"the cluster has all {node.status()['drops']} rows, and the purge exits with {spawn('purge', '--url', node.url).wait()}"


@open_bug("TF1", "the cluster of 0.4.0 has 200 drops of 100 rows")
def backup_by_the_command_of_0_4() -> str:
    released, node = os.environ["RELEASE_0_4"], lone_node()
    send(node, 0, 100)
    depot("backup", "--out", WORK / "backup", "--url", node.url, launcher=released)
    kill([node])
    shutil.rmtree(node.dir)
    node.launcher = released
    node.start()
    assert healthy(node)
    depot("restore", WORK / "backup", "--url", node.url, launcher=released)
    node.save(0, "scans", ROWS[:100])  # Below format level 8 a sender names no offsets.
    return f"the cluster of 0.4.0 has {node.status()['drops']} drops of 100 rows"
