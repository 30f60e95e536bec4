"""What the operator's guide says will work, done once under traffic. They draw from a seed apart from the faults'."""
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import kill, start
from faults import Faults
from record import exchange

DRILLS = ["nightly_failover", "rolling_restart", "catalog_majority_down", "lost_for_good"]
SIX_NODE_DRILLS = ["catalog_majority_down_beside_a_whole_group"]
TIMEOUT_SECONDS = 60
NIGHTLY = "every-night"


class Drills(Faults):
    def __init__(self, cluster, record, random, writers, planners):
        super().__init__(cluster, record, random, lambda: planners.at_work)
        self.writers, self.planners = writers, planners
        self.night = self.question = None

    def perform(self, names):
        for name in names:
            self.status = self.settle("the fault before")
            self.record.note("fault", name=name, status=self.status)
            getattr(self, name)()
            self.status = self.settle(name)

    def expect_saved(self, promise, when, partition, wanted=True):
        """By a client that knows every node, and sends a batch again."""
        batch = self.writers.new_batch(partition, f"drill{next(self.writers.numbers)}", self.writers.drops.small_batch(self.random))
        began, saved = time.time(), False
        while not saved and time.time() < began + TIMEOUT_SECONDS:
            saved = self.writers.send(*batch, self.random, 1, timeouts=[3])
        self.record.expect(promise, f"a batch is saved {when}", wanted, saved, f"after {time.time() - began:.1f} s")
        return batch

    def rolling_restart(self):
        done = threading.Event()

        def write():
            while not done.wait(0.1):
                self.expect_saved("F4", "during a rolling restart", self.random.randrange(self.writers.partitions - 1))

        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        for node in self.nodes:
            self.stop(node)
            self.settle(f"the restart of {node.id}")
        done.set()
        writer.join()

    def catalog_majority_down(self):
        """A replica dies too. Its partition must then take no write, since only two disks would know of it."""
        group = self.busy_group()
        victims = self.others(*self.random.sample(self.members(group), 2))
        kill(*victims)
        batch = self.expect_saved("F5", "with most of the catalog and a replica dead", group["partition"], wanted=False)
        for node in self.others(*victims):
            self.record.expect("F5", f"{node.id} outlives the stall", 200, exchange(node.url, "GET", "/healthz")["status"])
        start(*victims)
        self.settle("the stall")
        self.record.expect("F5", "the stalled batch is saved afterwards", True, self.writers.send(*batch, self.random, 5, timeouts=[10]))

    def catalog_majority_down_beside_a_whole_group(self):
        group = self.group_with_a_node_outside_the_catalog()
        victims = self.others(*self.members(group))
        assert 2 * len(set(victims) & set(self.members(self.status["catalog"]))) > len(self.status["catalog"]["replicas"])
        kill(*victims)
        for when in ("at once", "10 s later", "20 s later"):
            self.expect_saved("F5", f"with most of the catalog dead, {when}", group["partition"])
            time.sleep(10)
        start(*victims)

    def lost_for_good(self):
        group = self.busy_group()
        gone, restarted = self.random.sample(self.members(group), 2)
        kill(gone)
        self.outage([restarted], 0, 1)
        warning = self.cluster.client("admin", "lost", gone.id)
        self.record.expect("F6", "'lost' without --accept-risk succeeds", False, warning["code"] == 0, warning["output"])
        accepted = self.cluster.client("admin", "lost", gone.id, "--accept-risk")
        self.record.expect("F6", "'lost --accept-risk'", 0, accepted["code"], accepted["output"])
        self.expect_saved("F6", "once the dead peer of a restarted replica is declared lost", group["partition"])
        gone.start()
        self.wait(3, 6)
        self.administer(gone, "activate")

    def schedule(self, **changes):
        """Restarts the planners with a schedule that is due at once."""
        options = ["--nightly-at", time.strftime("%H:%M UTC", time.gmtime()), "--nightly-question", json.dumps(self.question | changes)]
        planners = [self.cluster.named(node["id"]) for node in self.status["nodes"] if "planner" in node["roles"]]
        for node in planners:
            node.options = options
        self.outage(planners, 0, 0)
        return planners

    def await_night(self, statuses):
        deadline = time.time() + 2 * TIMEOUT_SECONDS
        while time.time() < deadline:
            if (status := self.record.call("night", self.cluster.any_url(), "GET", self.night, timeout=2)["status"]) in statuses:
                return status
            time.sleep(0.2)

    def nightly_failover(self):
        """Each planner in turn is paused for long enough to be replaced, and then killed."""
        self.question, self.night = self.planners.question(k=120, seconds=40, name=NIGHTLY), tonight()
        self.record.note("schedule", name=NIGHTLY)
        planners = self.schedule()
        self.await_night([200, 303, 404])
        self.wait(5, 6)
        for node in planners:
            self.pause(node, 4, 6)
        print(f"The nightly plan was {'still' if self.await_night([200, 303, 404]) != 303 else 'NOT'} at work after the pauses", flush=True)
        for node in planners:
            self.outage([node], 2, 4)
        self.record.expect("N1", "the night's request", 303, self.await_night([303]))

    def tempt_a_second_night(self, empty_partition):
        """Only the last thousand requests are remembered. After more, the planners restart with another time and question."""
        if self.night != tonight():
            return
        hopeless = json.dumps({"k": 1, "seconds": 0, "only": [empty_partition]})
        with ThreadPoolExecutor(4) as pool:
            statuses = list(pool.map(lambda _: exchange(self.cluster.any_url(), "POST", "/v1/plans", hopeless)["status"], range(1100)))
        self.record.note("crowd", refused=statuses.count(422))
        self.status = self.settle("many requests")
        self.schedule(seconds=0)
        self.settle("another schedule")
        time.sleep(8)
        self.record.expect("N1", "the night's request, much later", 303, self.await_night([303]))


def tonight():
    return time.strftime("/v1/requests/nightly-%Y-%m-%d", time.gmtime())
