"""What the cases of loads and shards share."""
import shutil
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from cluster import WORK, Node, kill, spawn, start, until


def healthy(node: Node, seconds: int = 240) -> bool:
    return until(lambda: node.status().get("state") == "healthy", seconds)


def lone_node(partitions: int = 1) -> Node:
    """For a case in which replication plays no part."""
    node = Node(0, "--partitions", partitions, "--nodes", 1, "--single-copy", seed_count=1)
    node.start()
    assert healthy(node)
    return node


def answer(node: Node, method: str, path: str, body: object = None) -> tuple:
    """The first reply that does not ask for another try."""
    reply = until(lambda: (got := node.call(method, path, body))[0] not in (0, 408, 412, 429, 503) and got)
    assert reply, f"{method} {path} got no answer"
    return reply


def split(node: Node, leaves: int, partition: int = 0) -> None:
    assert until(lambda: answer(node, "POST", f"/v1/admin/partitions/{partition}/split?leaves={leaves}")[1].get("ready"), 300)


def shards(node: Node) -> dict[int, dict]:
    """The status of each shard of partition 0. Empty if the node does not answer."""
    return {shard.get("shard", 0): shard for whole in node.status().get("partitions", [])[:1] for shard in whole.get("shards", [whole])}


def write_csv(name: str, rows: Iterable[Sequence], header: str = "lat,lon") -> Path:
    (WORK / name).write_text(header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))
    return WORK / name


def exit_code(node: Node, *arguments: object) -> int:
    return spawn(*arguments, "--url", node.url).wait(900)


def snapshot(node: Node, *groups: str) -> Callable[[], None]:
    """Copies the directories of some of a lone node's groups, and returns a function that puts them back."""
    def while_stopped(sources: Path, targets: Path) -> None:
        kill([node])
        for group in groups:
            shutil.rmtree(targets / group, ignore_errors=True)
            shutil.copytree(sources / group, targets / group)
        start([node])
    while_stopped(node.dir / "groups", WORK / "copies")
    assert healthy(node)
    return lambda: while_stopped(WORK / "copies", node.dir / "groups")


def await_loss(node: Node) -> None:
    assert until(lambda: node.status().get("missing") and all(shard.get("leader") for shard in shards(node).values())), "no loss is reported"
