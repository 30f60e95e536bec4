"""Cut links, and slow or small disks. Each touches only the case's own processes or namespace."""
import os
import subprocess
from pathlib import Path

from cluster import WORK


def require_own_namespace(kind):
    assert os.readlink(f"/proc/self/ns/{kind}") != os.readlink(f"/proc/{os.getppid()}/ns/{kind}"), "start this through ./run"


def with_cuttable_links(nodes):
    """A caller's sockets are known by its group id."""
    require_own_namespace("net")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for number, node in enumerate(nodes):
        node.group = 40000 + number
    return nodes


def cut(callers, callee):
    require_own_namespace("net")
    rules = "".join(f"meta skgid {caller.group} tcp dport {{ {callee.port}, {callee.port + 1} }} drop\n" for caller in callers)
    table = "table inet cuts {\nchain out {\ntype filter hook output priority 0;\n" + rules + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def on_small_disks(nodes, megabytes):
    require_own_namespace("mnt")
    for node in nodes:
        node.dir.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "disk", node.dir], check=True)
    return nodes


def slow_sync_switch():
    """Returns a path. While it exists, each sync of the processes that are started from now on takes 0.45 s."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", WORK / "slow_sync.so", Path(__file__).with_name("slow_sync.c")], check=True)
    os.environ.update(LD_PRELOAD=str(WORK / "slow_sync.so"), SLOW_WHILE=str(WORK / "slow"))
    return WORK / "slow"
