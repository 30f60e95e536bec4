"""One run: send traffic to a cluster while faults strike, let it settle, and read everything back."""
import subprocess
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random

import network
import probes
from backups import Backups
from cluster import Cluster, DistantCluster, kill
from drills import DRILLS, SIX_NODE_DRILLS, Drills
from drops import AwkwardDrops, Drops
from faults import NETWORK_FAULTS, PROCESS_FAULTS, Faults, Stuck
from ingester import Ingester
from planners import Planners
from record import Record, exchange
from strangers import Strangers
from what_ifs import WhatIfs
from writers import Writers

PARTITIONS = 9


class Run:
    """The last partition is for `depot ingest` under faults. The one before it stays empty until they end."""

    def __init__(self, options, cluster, space, partitions):
        self.options, self.cluster, self.space, self.partitions = options, cluster, space, partitions
        self.record = Record(options.dir / "record.jsonl")
        self.record.note("run", seed=options.seed, space=space, partitions=partitions, skew=options.skew)
        self.drops = (AwkwardDrops if options.awkward else Drops)(space, self.random("drops"))
        self.writers = Writers(cluster, self.record, self.drops, partitions - 1)
        self.planners = Planners(cluster, self.record)
        self.backups = Backups(cluster, self.record, options.dir)
        self.commands = probes.Commands(cluster, self.record, options.dir)
        self.stopping = threading.Event()

    def random(self, purpose):
        return Random(f"{self.options.seed} {purpose}")

    def new_faults(self):
        return Faults(self.cluster, self.record, self.random("faults"), lambda: self.planners.at_work)

    def steps(self):
        """A step's place in the list seeds it, so new ones go last."""
        writers, planners = self.writers, self.planners
        what_ifs = WhatIfs(planners, self.drops, self.partitions, self.random("what-ifs"))
        steps = [writers.small] * 6 + [writers.large, planners.ask, planners.ask, planners.ask, planners.ask_repeatedly,
                                       planners.ask_and_follow, planners.read_archive]
        steps += [partial(self.read_node, index) for index in range(len(self.cluster.nodes) + 1)]
        steps += [what_ifs.ask, what_ifs.ask, what_ifs.ask_and_withdraw, writers.load]
        if not self.options.no_commands:
            ingester = Ingester(self.cluster, self.record, writers, self.partitions - 1, self.options.dir / "files")
            steps += [ingester.step, self.backups.step]
        steps += [Strangers(self.cluster, self.record, self.drops, bool(self.options.nightly)).step] * bool(self.cluster.access.tokens)
        return steps + [partial(self.probe_node, index) for index in range(len(self.cluster.nodes) + 1)]

    def under_traffic(self, strike):
        probes.empty_cluster(self.cluster, self.record, self.writers, self.planners, self.random("probes"))
        threads = [threading.Thread(target=self.repeat, args=(step, self.random(index)), daemon=True)
                   for index, step in enumerate(self.steps())]
        for thread in threads:
            thread.start()
        try:
            strike()
        finally:
            self.stopping.set()
        for thread in threads:
            thread.join()

    def read_node(self, index, random):
        self.planners.read_latest(self.cluster.nodes[index % len(self.cluster.nodes)].url, random)

    def probe_node(self, index, _):
        """Notes when a node, or this program, is too slow for a deadline to be held against it."""
        reply = exchange(self.cluster.nodes[index % len(self.cluster.nodes)].url, "GET", "/healthz", timeout=1)
        time.sleep(0.2)
        if reply["status"] != 200 or time.time() - reply["start"] > 0.7:
            self.record.note("stall", url=reply["url"], start=reply["start"], end=time.time())

    def repeat(self, step, random):
        try:
            while not self.stopping.is_set():
                step(random)
        except Exception:
            self.record.expect("H1", "a client understands every reply", None, traceback.format_exc())

    def read_back(self):
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(partial(self.writers.resolve, random=self.random("resolve")), self.writers.batches + self.writers.load_batches))
            last = self.planners.post(self.planners.question(k=12, seconds=0))
            self.record.expect("F2", "a plan once faults end", 201, last["status"], last["body"])
            for node in self.cluster.nodes:
                for partition in range(self.partitions):
                    self.planners.export(node.url, partition, None)
            parts = ["", "/certificate.csv", "/sites.csv"] + ["/sites.geojson"] * (self.space == "geo")
            list(pool.map(partial(self.planners.fetch_whole, parts=parts), self.planners.list_archive()))

    def try_commands(self):
        """Returns the last backup's partitions."""
        backup = self.backups.take_last()
        self.commands.interrupted_ingest(self.drops, self.partitions - 2, self.random("ingest"))
        self.commands.plan_and_verify()
        return backup


class LocalRun(Run):
    """Starts the cluster, breaks it, and stops it."""

    def __init__(self, options):
        cluster = Cluster(options.depot, options.dir / "cluster", network.FIRST_USER if options.cuts else None, options.repair_after)
        super().__init__(options, cluster, options.space, PARTITIONS)

    def drive(self):
        try:
            self.cluster.found(self.options.nodes, PARTITIONS, self.space, self.options.secure)
            faults = self.new_faults()
            drills = Drills(self.cluster, self.record, self.random("drills"), self.writers, self.planners)
            self.under_traffic(lambda: self.strike(faults, drills))
            drills.tempt_a_second_night(PARTITIONS - 2)
            self.read_back()
            if self.options.secure:
                strangers = Strangers(self.cluster, self.record, self.drops, bool(self.options.nightly))
                strangers.try_every_route(self.random("routes"))
                strangers.try_certificates(self.options.dir)
                strangers.look_for_leaks()
            if not self.options.no_commands:
                if backup := self.try_commands():
                    self.backups.restore(backup, self.space, self.writers)
                self.commands.open_port_needs_a_secret()
                self.commands.one_surviving_replica(faults.settle("commands"))
            probes.partition_destroyed(self.cluster, self.record, faults.settle("the end"), self.drops,
                                       copies=2 + self.options.seed % 2)
            if not self.options.no_commands:
                self.commands.unavailable_partition()
        finally:
            kill(*self.cluster.nodes)

    def strike(self, faults, drills):
        names = self.options.faults or DRILLS + PROCESS_FAULTS + (NETWORK_FAULTS if self.options.cuts else [])
        faults.copy_disks()
        if self.options.secure:
            Strangers(self.cluster, self.record, self.drops).renew()
        drills.perform([name for name in names if name in DRILLS + SIX_NODE_DRILLS])
        faults.run([name for name in names if name not in DRILLS + SIX_NODE_DRILLS], self.options.seconds, each_once=bool(self.options.faults))


class DistantRun(Run):
    """Sends traffic to an empty cluster that someone else started, and breaks for --seconds."""

    def __init__(self, options):
        cluster = DistantCluster(options.depot, options.url, options.secrets)
        shape = exchange(cluster.any_url(), "GET", "/v1/partitions")["body"]
        super().__init__(options, cluster, shape["space"], shape["partitions"])

    def drive(self):
        faults = self.new_faults()
        if self.options.nightly:
            self.record.note("question", question=self.options.nightly)
            self.record.note("schedule", name=self.options.nightly["name"])
        self.under_traffic(lambda: self.watch(faults))
        self.read_back()
        if not self.options.no_commands:
            self.try_commands()

    def watch(self, faults):
        """We are not told of the faults, so we count the times that the cluster stops being whole."""
        deadline, whole = time.time() + self.options.seconds, True
        print(f"{time.strftime('%X')} the traffic has begun", flush=True)
        while time.time() < deadline:
            was, whole = whole, bool(self.cluster.healthy_status())
            if was != whole:
                self.record.note("whole again" if whole else "fault", name="from outside")
                print(f"{time.strftime('%X')} {'whole' if whole else 'broken'}", flush=True)
            time.sleep(0.5)
        faults.settle("the last fault")


def drive(options):
    if options.cuts:
        subprocess.run([options.depot, "--version"], check=True)  # Any build needs the real network.
        network.enter_namespace()
    options.dir.mkdir(parents=True)
    print(f"The record and the logs go to {options.dir}", flush=True)
    try:
        (DistantRun if options.url else LocalRun)(options).drive()
    except Stuck as fault:
        print(f"The cluster never became whole after {fault}")
    return options.dir / "record.jsonl"
