"""One run: start a cluster, load it while faults strike, let it settle, read everything back, stop it."""
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random

import network
import probes
from cluster import Cluster, kill
from drops import AwkwardDrops, Drops
from faults import NETWORK_FAULTS, PROCESS_FAULTS, Faults, Stuck
from planners import Planners
from record import Record
from writers import Writers

NODES, PARTITIONS = 5, 8


class Run:
    def __init__(self, options):
        self.options = options
        self.record = Record(options.dir / "record.jsonl")
        self.cluster = Cluster(options.depot, options.dir / "cluster", network.FIRST_USER if options.cuts else None)
        self.drops = (AwkwardDrops if options.awkward else Drops)(options.space, self.random("drops"))
        self.writers = Writers(self.cluster, self.record, self.drops, PARTITIONS)
        self.planners = Planners(self.cluster, self.record)
        self.stopping = threading.Event()

    def random(self, purpose):
        return Random(f"{self.options.seed} {purpose}")

    def drive(self):
        self.record.note("run", seed=self.options.seed, space=self.options.space, partitions=PARTITIONS)
        try:
            self.cluster.found(NODES, PARTITIONS, self.options.space)
            faults = Faults(self.cluster, self.record, self.random("faults"), lambda: self.planners.at_work)
            probes.empty_cluster(self.cluster, self.record, self.writers, self.planners, self.random("probes"))
            self.strike_under_load(faults)
            self.read_back()
            if not self.options.no_commands:
                commands = probes.Commands(self.cluster, self.record, self.options.dir)
                commands.interrupted_ingest(self.drops, PARTITIONS - 1, self.random("ingest"))
                commands.plan_and_verify()
                commands.unavailable_partition(faults.settle("commands"))
            probes.partition_destroyed(self.cluster, self.record, faults.settle("the end"), self.drops,
                                       copies=2 + self.options.seed % 2)
        except Stuck as fault:
            print(f"The cluster never became whole after {fault}")
        finally:
            kill(*self.cluster.nodes)

    def strike_under_load(self, faults):
        writers, planners = self.writers, self.planners
        steps = [writers.small] * 6 + [writers.large, planners.ask, planners.ask, planners.ask, planners.ask_repeatedly,
                                       planners.ask_and_follow, planners.read_archive]
        steps += [partial(self.read_node, index) for index in range(NODES + 1)]
        threads = [threading.Thread(target=self.repeat, args=(step, self.random(index)), daemon=True)
                   for index, step in enumerate(steps)]
        for thread in threads:
            thread.start()
        try:
            names = self.options.faults or PROCESS_FAULTS + (NETWORK_FAULTS if self.options.cuts else [])
            faults.run(names, self.options.seconds)
        finally:
            self.stopping.set()
        for thread in threads:
            thread.join()

    def read_node(self, index, random):
        self.planners.read_latest(self.cluster.nodes[index % len(self.cluster.nodes)].url, random)

    def repeat(self, step, random):
        try:
            while not self.stopping.is_set():
                step(random)
        except Exception:
            self.record.expect("H1", "a client understands every reply", None, traceback.format_exc())

    def read_back(self):
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(partial(self.writers.resolve, random=self.random("resolve")), self.writers.batches))
            last = self.planners.post(self.planners.question(k=12, seconds=0))
            self.record.expect("F2", "a plan once faults end", 201, last["status"], last["body"])
            for node in self.cluster.nodes:
                for partition in range(PARTITIONS):
                    self.planners.export(node.url, partition, None)
            parts = ["", "/certificate.csv", "/sites.csv"] + ["/sites.geojson"] * (self.options.space == "geo")
            list(pool.map(partial(self.planners.fetch, parts=parts, attempts=10), self.planners.list_archive()))
