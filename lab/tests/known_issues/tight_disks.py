"""Removals on disks with only the room that the documents ask for. It needs root."""
import os
import shutil
import subprocess
import time

import numpy as np

from cases import mended
from cluster import WORK, alike, depot, formed, places, spawn, until


def require_own_namespace(kind):
    assert os.readlink(f"/proc/self/ns/{kind}") != os.readlink(f"/proc/{os.getppid()}/ns/{kind}"), "start this through ./run"


def on_small_disks(nodes, megabytes):
    require_own_namespace("mnt")
    for node in nodes:
        node.dir.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "disk", node.dir], check=True)
    return nodes


def bytes_of_runs(node):
    """Those of the working files, and those that only checkpoints hold."""
    working, checkpointed = {}, {}
    for file in [*node.dir.rglob("*.merged"), *node.dir.rglob("*.flushed")]:
        about = file.stat()
        (checkpointed if "groups" in file.parts else working)[about.st_ino] = about.st_size
    return sum(working.values()), sum(size for inode, size in checkpointed.items() if inode not in working)


@mended("SR2", r"the retraction ended, and plans went on", "--mount")
def retraction_on_tight_disks():
    """Each disk has room for 1.7 more copies of the partition. After a plan, an old load of 1.5 million rows is retracted."""
    nodes = formed(on_small_disks(alike(3, 1), 400))
    first, wrong = nodes[0], WORK / "wrong.csv"
    np.savetxt(wrong, places(1_500_000, 1), "%.2f", ",", header="lat,lon", comments="")
    first.save(0, "first", [[10.5, 10.5]])
    depot("ingest", wrong, "--url", first.url, "--partition", 0)
    for number in range(50):
        first.save(0, f"b{number}", places(65_000, number))
    first.erase_and_purge(10.5, 10.5)  # This leaves one file and no old version, so that the size is known.
    assert until(lambda: all(bytes_of_runs(node)[1] < 1e6 for node in nodes)), "the merges did not settle"
    size = max(bytes_of_runs(node)[0] for node in nodes)
    for node in nodes:
        disk = shutil.disk_usage(node.dir)
        with open(node.dir / "other-data", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, int(disk.free - disk.total / 10 - 1.7 * size))
    assert until(lambda: first.plan(k=10, seconds=1)[0] == 201)
    command = ["retract", wrong, "--url", first.url, "--partition", 0]
    retraction, end = spawn(*command), time.monotonic() + 200
    until(lambda: retraction.poll() is not None, 75)
    assert first.status()["drops"] < 4_750_000, "the retraction did not begin"
    while True:
        exit_code, code = retraction.poll(), first.plan(k=10, seconds=1)[0]
        if (exit_code, code) == (0, 201):
            return "the retraction ended, and plans went on"
        if time.monotonic() > end:
            return f"after 200 s a plan got {code}"
        if exit_code:
            retraction = spawn(*command)
        time.sleep(20)
