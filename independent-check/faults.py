"""Seeded faults, within the documents' model: the cluster is whole again before another disk is damaged."""
import os
import shutil
import signal
import subprocess
import time

import network
from cluster import REPAIR_AFTER, kill, start
from record import exchange

GIVE_UP_AFTER = 150
PROCESS_FAULTS = ["kill_leader", "pause_leader", "pause_planner", "kill_all", "kill_all_and_empty", "empty_disk",
                  "ancient_disk", "forgetful_witness", "forgetful_catalog", "flip_stopped", "flip_running",
                  "two_replicas_down", "lose_planner_and_catalog_leader", "long_absence", "flapping",
                  "drain_and_crash", "add_node", "forget_during_move", "remove_and_return", "declare_lost",
                  "stop_planner"]
NETWORK_FAULTS = ["isolate_leader", "isolate_catalog_leader", "one_way_cut", "split_brain"]
SIX_NODE_FAULTS = ["three_replicas_down"]


class Stuck(Exception):
    """The cluster did not become whole, so no further fault would be within the model."""


class Faults:
    def __init__(self, cluster, record, random, current_planner):
        self.cluster, self.nodes, self.record, self.random = cluster, cluster.nodes, record, random
        self.current_planner = current_planner
        self.status = self.settle("start")
        self.ancient = {}

    def copy_disks(self):
        time.sleep(4)
        self.ancient = {node: self.copy(node, "ancient") for node in self.nodes}

    def run(self, names, seconds, each_once):
        deadline, deck, unplayed, self.status = time.time() + seconds, [], set(names), self.settle("the drills")
        while names and (time.time() < deadline or each_once and unplayed):
            deck = deck or self.random.sample(names, len(names))
            unplayed.discard(name := deck.pop())
            self.record.note("fault", name=name, status=self.status)
            getattr(self, name)()
            self.status = self.settle(name)
        if unplayed:
            print("There was no time for", *sorted(unplayed), flush=True)

    def settle(self, name):
        began = time.time()
        while not (status := self.cluster.healthy_status()):
            if time.time() - began > 30:
                self.record.note("not whole", after=name, problems=self.cluster.problems)
            for node in self.nodes:
                if not node.alive():
                    self.record.note("exited", node=node.id, after=name)
                    node.start()
                    time.sleep(3)
            if time.time() - began > GIVE_UP_AFTER:
                self.record.note("stuck", after=name, status=self.cluster.status())
                raise Stuck(name)
            time.sleep(0.4)
        self.record.note("whole", after=name, seconds=time.time() - began, load=os.getloadavg()[0])
        print(f"{time.strftime('%X')} {name}: whole {time.time() - began:.1f} s later", flush=True)
        return status

    def wait(self, least, most):
        time.sleep(self.random.uniform(least, most))

    def busy_group(self):
        return self.status["partitions"][self.random.choice([0, 0, 1, 2])]

    def members(self, group):
        """The leader first."""
        names = sorted((replica["node"] for replica in group["replicas"]), key=lambda name: name != group["leader"])
        return [self.cluster.named(name) for name in names]

    def leader(self):
        return self.members(self.busy_group())[0]

    def catalog_leader(self):
        return self.members(self.status["catalog"])[0]

    def planner(self):
        return self.cluster.named(self.current_planner() or self.nodes[-1].id)

    def others(self, *nodes):
        return [node for node in self.nodes if node not in nodes]

    def copy(self, node, label):
        """While the node runs, so files may vanish or be torn, as in a careless backup."""
        target = node.dir.with_name(f"{node.id}.{label}")
        shutil.rmtree(target, ignore_errors=True)
        subprocess.run(["cp", "-a", node.dir, target], stderr=subprocess.DEVNULL)
        return target

    def replace_disk(self, node, copy=None):
        self.record.note("damage", node=node.id, url=node.url, put_back=copy and copy.name)
        shutil.rmtree(node.dir)
        if copy:
            shutil.copytree(copy, node.dir)

    def flip(self, node):
        files = sorted(os.path.join(folder, name) for folder, _, names in os.walk(node.dir) for name in names)
        for path in self.random.sample(files, min(len(files), self.random.choice([3, 20, 1000]))):
            try:
                with open(path, "r+b") as file:
                    if used := len(file.read().rstrip(b"\0")):
                        offset = self.random.randrange(used)
                        byte = os.pread(file.fileno(), 1, offset) or b"\0"
                        os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << self.random.randrange(8)]), offset)
                        self.record.note("damage", node=node.id, file=path, offset=offset)
            except FileNotFoundError:
                continue

    def outage(self, nodes, least, most):
        kill(*nodes)
        self.wait(least, most)
        start(*nodes)

    def pause(self, node, least, most):
        node.send(signal.SIGSTOP)
        self.wait(least, most)
        node.send(signal.SIGCONT)

    def kill_leader(self):
        self.outage([self.leader()], 0, 4)

    def long_absence(self):
        self.outage([self.leader()], REPAIR_AFTER + 1, REPAIR_AFTER + 6)

    def pause_leader(self):
        self.pause(self.random.choice([self.leader(), self.catalog_leader()]), 3, REPAIR_AFTER + 4)

    def pause_planner(self):
        self.pause(self.planner(), 4, 9)

    def stop_planner(self):
        self.stop(self.planner())

    def stop(self, node):
        """Politely, as for an upgrade, and starts it again."""
        deadline = time.time() + 15
        node.send(signal.SIGTERM)
        while node.alive() and time.time() < deadline:
            time.sleep(0.1)
        self.outage([node], 0, 1)

    def lose_planner_and_catalog_leader(self):
        self.outage({self.planner(), self.catalog_leader()}, 3, 7)

    def kill_all(self):
        self.outage(self.nodes, 0, 1)

    def flapping(self):
        for _ in range(6):
            node = self.random.choice(self.nodes)
            self.random.choice([lambda: self.outage([node], 0, 1), lambda: self.pause(node, 0.5, 2.5)])()

    def kill_all_and_empty(self):
        victim = self.leader()
        kill(*self.nodes)
        self.replace_disk(victim)
        start(*self.nodes)

    def empty_disk(self):
        self.restart_on(self.random.choice([self.leader(), self.catalog_leader(), self.planner()]), None)

    def ancient_disk(self):
        self.restart_on(*self.random.choice(list(self.ancient.items())))

    def restart_on(self, node, copy):
        kill(node)
        self.replace_disk(node, copy)
        node.start()

    def forgetful_witness(self):
        self.forget(self.members(self.busy_group()))

    def forgetful_catalog(self):
        self.forget(self.members(self.status["catalog"]))

    def forget(self, members):
        """A bare majority takes writes. One of it forgets them, and meets the minority while the rest are away."""
        majority = len(members) // 2 + 1
        holders, behind = members[:majority], members[majority:]
        witness = self.random.choice(holders)
        copy = self.random.choice([None, self.copy(witness, "recent"), self.copy(witness, "recent")])
        for node in behind:
            node.send(signal.SIGSTOP)
        self.wait(3, 5)
        kill(*holders)
        self.replace_disk(witness, copy)
        witness.start()
        for node in behind:
            node.send(signal.SIGCONT)
        self.wait(7, 9)
        start(*holders)

    def flip_stopped(self):
        node = self.leader()
        kill(node)
        self.flip(node)
        node.start()

    def flip_running(self):
        """The restart makes the node read what was damaged, so that the damage does not outlive this fault."""
        node = self.leader()
        self.flip(node)
        self.wait(5, 7)
        self.outage([node], 0, 0)

    def two_replicas_down(self):
        """The third may be read. It takes batches only once it has rebuilt the group: after a tenth of --repair-after, and with new members."""
        group = self.busy_group()
        victims = self.random.choice([self.members(group)[1:], self.members(group)[:2]])
        [survivor] = set(self.members(group)) - set(victims)
        rebuild = time.time() + self.cluster.repair_after / 10
        kill(*victims)
        began, is_alone = time.time(), True
        end = began + self.random.uniform(24, 27)
        while time.time() < end:
            reply = exchange(survivor.url, "GET", "/v1/status", timeout=max(0.1, end - time.time()))
            if is_alone and reply["status"] == 200:
                listed = reply["body"]["partitions"][group["partition"]]["replicas"]
                is_alone = {replica["node"] for replica in listed} == {node.id for node in (survivor, *victims)}
                rebuild = max(rebuild, reply["start"]) if is_alone else rebuild
            time.sleep(0.2)
        self.record.note("unwritable", partition=group["partition"], start=began, end=min(rebuild, time.time()))
        start(*victims)

    def three_replicas_down(self):
        """The catalog keeps a majority, so partial plans go on."""
        group = self.group_with_a_node_outside_the_catalog()
        victims = self.members(group)
        kill(*victims)
        began = time.time()
        self.wait(24, 27)
        self.record.note("unavailable", partition=group["partition"], start=began, end=time.time())
        start(*victims)

    def group_with_a_node_outside_the_catalog(self):
        """The last two partitions are kept for `depot ingest`."""
        return next(group for group in self.status["partitions"][:-2] if set(self.members(group)) - set(self.members(self.status["catalog"])))

    def administer(self, node, action):
        path, revision = f"/v1/admin/nodes/{node.id}/{action}", 0
        for _ in range(60):
            reply = self.record.call("admin", self.cluster.any_url(), "POST", path, b"", {"Depot-If-Revision": str(revision)})
            if reply["status"] == 200:
                return
            if reply["status"] == 412:
                revision = reply["body"]["revision"]
                continue
            time.sleep(0.5)
        self.record.expect("F2", f"{path} is accepted", True, False)

    def drain_and_crash(self):
        node = self.leader()
        self.administer(node, "drain")
        self.wait(0.5, 3)
        self.outage([self.random.choice(self.nodes)], 0, 2)
        self.settle("drain")
        self.administer(node, "activate")
        self.wait(2, 4)

    def forget_during_move(self):
        """A disk goes back to before its groups changed their members, while another member is paused."""
        leaving, victim, absent = self.random.sample(self.members(self.busy_group()), 3)
        copy = self.random.choice([None, self.copy(victim, "recent")])
        self.administer(leaving, "drain")
        self.wait(0.5, 4)
        absent.send(signal.SIGSTOP)
        self.wait(0, 3)
        self.restart_on(victim, copy)
        self.wait(5, REPAIR_AFTER + 4)
        absent.send(signal.SIGCONT)
        self.settle("drain")
        self.administer(leaving, "activate")
        self.wait(2, 4)

    def remove_and_return(self):
        node = self.random.choice([self.leader(), self.catalog_leader()])
        self.administer(node, "drain")
        self.administer(node, "remove")
        self.restart_on(node, self.random.choice([None, self.ancient.get(node)]))
        self.wait(3, 5)
        self.administer(node, "activate")

    def declare_lost(self):
        """A restart while a peer is down stalls, until the operator gives that peer up. No disk is damaged."""
        gone, restarted = self.random.sample(self.members(self.busy_group()), 2)
        kill(gone)
        self.outage([restarted], 0, 1)
        self.wait(4, 6)
        self.administer(gone, "lost?acceptRisk=true")
        self.wait(6, 10)
        gone.start()
        self.wait(3, 6)
        self.administer(gone, "activate")

    def add_node(self):
        if len(self.nodes) < 6:
            self.cluster.up("--nodes", 6)
        self.kill_leader()

    def cut_off(self, *side):
        cure = network.split(side, self.others(*side))
        self.wait(5, REPAIR_AFTER + 5)
        cure()

    def isolate_leader(self):
        self.cut_off(self.leader())

    def isolate_catalog_leader(self):
        self.cut_off(self.catalog_leader())

    def split_brain(self):
        self.cut_off(*{self.catalog_leader(), self.planner()})

    def one_way_cut(self):
        node = self.random.choice([self.leader(), self.catalog_leader(), self.planner()])
        cure = network.cut(*self.random.sample([[node], self.others(node)], 2))
        self.wait(5, REPAIR_AFTER + 3)
        cure()
