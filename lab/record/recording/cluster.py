"""The nodes and the S3 store, as processes. Their disks and links are those of the independent check."""
import argparse
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nodes as ledger

from world import FIRST_PARTITIONS

S3_PORTS_AFTER_FIRST = 100
S3_KEY = "RECORDKEY:record-secret"


def until(condition: Callable[[], Any], seconds: float, pause: float = 0.2) -> Any:
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(pause)
    return result


class S3Store:
    def __init__(self, folder: Path, port: int) -> None:
        folder.mkdir()
        self.bucket, self.key_file = f"http://127.0.0.1:{port}/bucket", folder / "key"
        self.key_file.write_text(S3_KEY + "\n")
        credentials = dict(zip(("accessKey", "secretKey"), S3_KEY.split(":")))
        (folder / "s3.json").write_text(json.dumps({"identities": [{"name": "depot", "actions": ["Admin"], "credentials": [credentials]}]}))
        command = ["weed", "-logtostderr", "server", f"-dir={folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
                   "-master.volumeSizeLimitMB=64", "-volume.max=100", "-s3", "-s3.port.iceberg=0", f"-s3.config={folder / 's3.json'}"]
        for number, server in enumerate(("s3", "master", "volume", "filer")):
            command += [f"-{server}.port={port + 2 * number}", f"-{server}.port.grpc={port + 2 * number + 1}"]
        with open(folder.with_suffix(".log"), "w") as log:
            self.process = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log, env={"PATH": os.environ["PATH"]})

    def make_bucket(self) -> None:
        """An administrator's first object makes it."""
        put = ["curl", "-sf", "-m", "5", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", S3_KEY, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
               "-X", "PUT", "-d", "x", self.bucket + "/other/first"]
        assert until(lambda: subprocess.run(put, capture_output=True).returncode == 0, 90), "the S3 store did not start"


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.folder = options, options.dir / "cluster"
        self.nodes: list[Any] = ledger.NODES
        self.links: list[Any] = []
        self.commands: dict[str, dict[str, list[str]]] = {}  # of each node, in the `old` release and the `new`
        self.s3: S3Store | None = None
        self.tls: ssl.SSLContext | None = None
        self.environment: dict[str, str] = {}  # a client's credentials

    def found(self) -> None:
        """Has `depot up` found the cluster, and starts its nodes again as our own children."""
        options = self.options
        ledger.SETUP.work, ledger.SETUP.cuts, ledger.ARGS.rounds = options.dir, False, ["blackout"]
        ledger.build_shim()
        if options.store == "s3":
            self.s3 = S3Store(options.dir / "store", options.port + S3_PORTS_AFTER_FIRST)
            self.s3.make_bucket()
            store = ["--backup-store", self.s3.bucket + "/depot", "--backup-key-file", self.s3.key_file]
        else:
            (options.dir / "store").mkdir()
            store = ["--backup-store", options.dir / "store"]
        words = ["up", "--dir", self.folder, "--port", options.port, "--nodes", options.nodes, "--zones", options.zones, "--partitions", FIRST_PARTITIONS,
                 *["--secure"] * options.tls, *["--single-copy"] * (options.nodes == 1),
                 "--", *store, "--repair-after", options.repair_after, "--zone-repair-after", options.repair_after,
                 "--nightly-at", time.strftime("%H:%M UTC", time.gmtime(time.time() + 110)), "--nightly-question", '{"k": 12, "seconds": 3, "name": "nightly"}']
        launcher = options.old or options.depot
        try:
            subprocess.run([launcher, *map(str, words)], stdout=subprocess.DEVNULL, check=True)
        finally:
            subprocess.run([launcher, "down", "--dir", self.folder], capture_output=True)
        entries = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        self.nodes.extend(ledger.Node(entry, index) for index, entry in enumerate(entries))
        for node in self.nodes:
            arguments = node.command[node.command.index("node"):]
            new = [options.depot, *arguments] if options.old else node.command
            self.commands[node.id] = {"old": node.command, "new": [*new, "--split-at", options.split_at]}
            node.command = self.commands[node.id]["old" if options.old else "new"]
        if options.tls:
            secrets = self.folder / "secrets"
            self.tls = ssl.create_default_context(cafile=secrets / "ca.crt")
            self.environment = {"DEPOT_CA_FILE": str(secrets / "ca.crt"), "DEPOT_TOKEN": (secrets / "secret").read_text().strip()}
        if options.nodes > 1:
            self.links = [ledger.Links("port"), ledger.Links("raft_port")]
        for node in self.nodes:
            node.start()

    def power_off(self, victims: list[Any], random: Any) -> None:
        """Kills them in the same instant, and undoes writes that no sync has covered."""
        for node in victims:
            node.process.send_signal(signal.SIGKILL)
        for node in victims:
            node.kill()
            node.lose_unsynced(random)
            node.delay_syncs(0)

    def lose_store(self, era: int) -> None:
        """A cluster that is restored from files needs an empty store."""
        if self.s3:
            for node in self.nodes:
                node.set_option("--backup-store", f"{self.s3.bucket}/depot-{era}")
        else:
            shutil.rmtree(self.options.dir / "store")
            (self.options.dir / "store").mkdir()

    def stop(self) -> None:
        for node in self.nodes:
            node.kill()
        for process in [links.relay for links in self.links] + ([self.s3.process] if self.s3 else []):
            process.kill()
            process.wait()
