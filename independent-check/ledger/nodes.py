"""The nodes' processes, and the clocks, disks and links that they are given."""
import argparse
import io
import itertools
import json
import mmap
import os
import shutil
import signal
import struct
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

from access import Access
from relay import HELD, NOISY

FIRST_GROUP = 20000  # each node runs under a group id of its own, by which nftables tells the senders apart
ROOMY, FULL, REFUSING = range(3)  # see shim.c
HERE = Path(__file__).resolve().parent

ARGS = argparse.Namespace()  # the options
SETUP = SimpleNamespace(access=Access(), night=None)  # what follows from them: the scratch directory, the launcher in use, and so on
NODES = []


def shared_bytes(path, size):
    with open(path, "w+b") as file:
        file.truncate(size)
        return mmap.mmap(file.fileno(), size)


class Node:
    def __init__(self, entry, index):
        self.id, self.dir, self.log, self.command = entry["id"], Path(entry["dir"]), entry["log"], entry["command"]
        self.url, self.zone, self.roles = entry["url"], entry["zone"], entry["roles"]
        self.port, self.raft_port, self.group = int(self.url.rsplit(":", 1)[1]), entry["raftPort"], FIRST_GROUP + index
        self.process, self.copy = None, None
        self.controls_file = SETUP.work / f"{self.id}.controls"
        self.controls = shared_bytes(self.controls_file, 24 + 2 * 65536)  # see shim.c
        self.unsynced = SETUP.work / f"{self.id}.unsynced"

    def start(self):
        if self.command and not self.process:  # A node elsewhere has no command.
            environment = os.environ | {"LD_PRELOAD": str(SETUP.work / "shim.so"), "SHIM_CONTROLS": str(self.controls_file)}
            if "blackout" in ARGS.rounds:
                self.unsynced.mkdir(exist_ok=True)
                environment["SHIM_UNSYNCED"] = str(self.unsynced)
            with open(self.log, "a") as log:
                self.process = subprocess.Popen(self.command, stdout=log, stderr=log, env=environment,
                                                group=self.group if SETUP.cuts else None)

    def kill(self, how=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            process.send_signal(how)
            process.send_signal(signal.SIGCONT)
            process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        if self.process:
            self.process.send_signal(signal.SIGCONT)

    def dump_threads(self):
        """Into its log. The dump has the virtual threads that hold a carrier."""
        if self.process:
            self.process.send_signal(signal.SIGQUIT)

    def lose_unsynced(self, rng):
        """Of a node that is down. Each file loses all the writes since its last sync, or the later ones. Returns how many were lost.
        Names, and whatever came before a truncation, count as synced."""
        lost = 0
        for listing in self.unsynced.glob("*.undo"):
            data, writes = io.BytesIO(listing.read_bytes()), []
            while len(header := data.read(32)) == 32:
                size, offset, length, replaced = struct.unpack("4q", header)
                if len(old := data.read(replaced)) == replaced:
                    writes.append((size, offset, length, old))
            with open(listing.with_suffix(".file"), "r+b", buffering=0) as file:
                for size, offset, length, old in writes[rng.choice([0, 0, rng.randint(0, len(writes))]):][::-1]:
                    if os.fstat(file.fileno()).st_size < max(size, offset + length):
                        break
                    os.pwrite(file.fileno(), old, offset), file.truncate(size)
                    lost += os.fstat(file.fileno()).st_nlink > 1
        shutil.rmtree(self.unsynced)
        return lost

    def set_option(self, name, value):
        self.command[self.command.index(name) + 1] = str(value)

    def offset_clock(self, seconds):
        memoryview(self.controls)[:16].cast("q")[0] = seconds

    def delay_syncs(self, seconds):
        memoryview(self.controls)[:16].cast("q")[1] = int(seconds * 1e6)

    def set_disk(self, state):
        memoryview(self.controls)[:24].cast("q")[2] = state

    def detour(self, port, entrance):
        memoryview(self.controls)[24:].cast("H")[port] = entrance


class Links:
    """A link is the connections that one node makes to one port of another, with the replies on them."""

    def __init__(self, port):
        self.pairs = list(itertools.permutations(NODES, 2))
        self.controls = shared_bytes(SETUP.work / port, len(self.pairs) + 4)
        ports = [str(getattr(callee, port)) for _, callee in self.pairs]
        self.relay = subprocess.Popen([sys.executable, HERE / "relay.py", SETUP.work / port, *ports],
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.entrances = dict(zip(self.pairs, map(int, self.relay.stdout.readline().split())))
        for (caller, callee), entrance in self.entrances.items():
            caller.detour(getattr(callee, port), entrance)

    def hold(self, *pairs):
        for pair in pairs:
            self.controls[self.pairs.index(pair)] = HELD

    def garble(self, *pairs):
        for pair in pairs:
            self.controls[self.pairs.index(pair)] = NOISY

    def flips(self):
        return int.from_bytes(self.controls[-4:])

    def release(self, *pairs, delay=0.0):
        for pair in pairs:
            self.controls[self.pairs.index(pair)] = round(delay * 100)


def build_shim():
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", HERE / "shim.c", "-o", SETUP.work / "shim.so", "-ldl"], check=True)


def found(launcher, folder):
    """Has `depot up` found a cluster, and stops it. Returns its nodes as cluster.json has them."""
    options = ["--space", ARGS.space, "--nodes", ARGS.nodes, "--zones", ARGS.zones, "--partitions", ARGS.partitions,
               "--port", ARGS.port, *["--secure"] * ARGS.secure, "--", "--repair-after", ARGS.repair_after,
               *["--zone-repair-after", ARGS.repair_after] * (ARGS.zones > 1 and launcher != ARGS.old),
               *["--plan-retention-days", ARGS.retention / 86400] * bool(ARGS.retention),
               *SETUP.node_options]
    try:
        subprocess.run([launcher, "up", "--dir", folder, *map(str, options)], stdout=subprocess.DEVNULL, check=True)
    finally:
        subprocess.run([launcher, "down", "--dir", folder], capture_output=True)
    return json.loads((folder / "cluster.json").read_text())["nodes"]
