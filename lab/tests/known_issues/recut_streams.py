"""A stream that is read again in other portions."""
from cases import open_bug
from cluster import Node, batch, depot, places, spawn
from restores import alone, destroy

ROWS = places(200)


def send(node: Node, first: int, end: int) -> None:
    node.insist("PUT", f"/v1/partitions/0/batches/scans?firstOffset={first}&lastOffset={end - 1}", batch(ROWS[first:end]))


@open_bug("TF2", "the cluster has all 200 rows, and the purge exits with 1")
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
