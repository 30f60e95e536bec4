"""Slow disks and slow readers, which must cost only time."""
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

from cases import mended
from cluster import RECOVERY_SECONDS, WORK, alike, depot, formed, road_grid, until, unwritable


def slow_sync_switch() -> Path:
    """Returns a path. While it exists, each sync of the processes that are started from now on takes 0.45 s."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", WORK / "slow_sync.so", Path(__file__).with_name("slow_sync.c")], check=True)
    os.environ.update(LD_PRELOAD=str(WORK / "slow_sync.so"), SLOW_WHILE=str(WORK / "slow"))
    return WORK / "slow"


@mended("SL1", r"0 partitions took no write; all have a leader")
def slow_disks() -> str:
    """Every sync takes 0.45 s, and one node of three is paused for 3 s."""
    switch = slow_sync_switch()
    nodes = formed(alike(3, 10))
    assert not unwritable(nodes, range(10), "first", 60)
    time.sleep(62)  # A node lengthens its timeouts for a minute after a stall, and a start on few cores has some.
    leader = nodes[0].settled()["partitions"][0]["leader"]
    paused = next(node for node in nodes if node.id == leader)
    switch.touch()
    assert not unwritable(nodes, range(10), "second", 20), "slow disks alone must leave the cluster working"
    paused.process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    paused.process.send_signal(signal.SIGCONT)
    stuck = unwritable(nodes, range(10), "third", RECOVERY_SECONDS)
    leaderless = any("has no leader" in problem for problem in until(nodes[0].status)["problems"])
    return f"{stuck} partitions took no write; {'some have no' if leaderless else 'all have a'} leader"


@mended("LI4", r"the export token got 200")
def slow_readers_of_a_map() -> str:
    """The read token asks a node for a block of a road map eight times, and leaves the replies unread."""
    tokens, options = {kind: f"{kind}-token-{'7' * 20}" for kind in ("secret", "ingest", "read", "plan", "export", "admin")}, []
    for kind, token in tokens.items():
        (WORK / kind).touch(0o600)
        (WORK / kind).write_text(token)
        options += ["--secret-file" if kind == "secret" else f"--{kind}-token-file", WORK / kind]
    nodes = alike(3, 1, *options)
    node = nodes[0]
    node.token, os.environ["DEPOT_TOKEN"] = tokens["export"], tokens["admin"]
    formed(nodes)
    depot("roads", "add", road_grid(60)[0], "--name", "grid", "--url", node.url)
    path = "/v1/road-blocks/" + node.call("GET", "/v1/roads/grid")[1]["blocks"][0]
    node.insist("GET", path)
    readers = [socket.socket() for _ in range(8)]
    for reader in readers:
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        reader.connect(("127.0.0.1", node.port))
        reader.sendall(f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {tokens['read']}\r\n\r\n".encode())
        assert reader.recv(12) == b"HTTP/1.1 200"
    return f"the export token got {node.call('GET', path)[0]}"
