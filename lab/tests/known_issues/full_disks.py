"""Work that takes more of a disk than it may. It needs root."""
import shutil
import subprocess

import numpy as np

from cases import open_bug
from cluster import Node, alike, formed, places, until
from tight_disks import on_small_disks


def has_summaries(node: Node) -> bool:
    return any(node.dir.glob("summaries/*/*"))


def free_share(node: Node) -> float:
    disk = shutil.disk_usage(node.dir)
    return disk.free / disk.total


def fill_into_the_reserve(node: Node) -> None:
    disk = shutil.disk_usage(node.dir)
    with open(node.dir / "other-data", "ab") as other:
        other.write(bytes(max(0, int(disk.free - 0.08 * disk.total))))


@open_bug("LM4", "summaries were written into the reserve", "--mount")
def summaries_on_nearly_full_disks() -> str:
    """Summaries are kept from 500,000 drops on. The disks have four fifths of their reserve left."""
    nodes = formed(on_small_disks(alike(3, 2), 480))
    for partition in range(2):
        for number in range(13):
            nodes[0].save(partition, f"b{number}", places(40_000, [partition, number]), np.arange(40_000) % 30 + 20_700)
    assert not any(has_summaries(node) for node in nodes)
    for node in nodes:
        subprocess.run(["mount", "-o", "remount,size=240m", node.dir], check=True)

    def kept_on_a_full_disk() -> bool:
        for node in nodes:
            if not has_summaries(node):
                fill_into_the_reserve(node)  # Merges and trimmed logs free some room.
        nodes[0].plan(k=200, seconds=1, fresh=True)
        return any(has_summaries(node) and free_share(node) < 0.1 for node in nodes)
    return f"{'summaries' if until(kept_on_a_full_disk, 80) else 'no summaries'} were written into the reserve"
