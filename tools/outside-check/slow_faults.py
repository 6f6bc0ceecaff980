"""Pauses at chosen moments, stepped clocks, slow and hung disks, and thin and cut links. Each may cost time, but never a right answer."""

import contextlib
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_for
from faults import RECOVERY_SECONDS, SETTLING_SECONDS, Faults, linger
from hooks import Moment
from program import Pipe

LEASE_MS = 1000
# Certificates are valid from an hour before they were made, and a node whose clock is further out rightly refuses them.
STEPS_SECONDS, STEPS_WITHOUT_TLS = [3, 100, 3000], [86_400, 300_000_000]


class SlowFaults(Faults):
    def pause_at(self, name, moment):
        """Has a node stop itself at its next such call, and says whether it made one."""
        with self.cluster.hooks.ordering([name], pause_at=moment):
            wait_for(lambda: self.cluster.is_frozen(name), 1)
        time.sleep(0.01)
        return self.cluster.is_frozen(name)

    def pause_around_lease(self):
        """A node is paused in the middle of its work, and a lease is asked for just before it wakes. A rival then tries to take it.

        The standby leaders are frozen, so that a long pause ends in no election."""
        cluster = self.cluster
        aims = [("leader", Moment.BEFORE_RECEIVE)] * 3 + [(random.choice(["leader", "proxy", "batcher", "replica"]), moment) for moment in Moment]
        with contextlib.closing(Pipe(cluster.program, self.recorder, 10)) as holder, ThreadPoolExecutor(1) as pool:
            for role, moment in random.sample(aims, 5):
                cluster.look()
                name = self.leader() if role == "leader" else random.choice(cluster.named(role))
                standbys = [other for other in cluster.named("leader") if other not in (self.leader(), name)]
                path = self.file_to_lease(holder)
                cluster.send(standbys, signal.SIGSTOP)
                if self.pause_at(name, moment):
                    self.recorder.note("paused", name=name, moment=moment.name)
                    time.sleep(random.choice([0.06, 0.5, 1.5]))
                asked = pool.submit(holder.call, "lease", "lease_acquire", path=path, ttl_ms=LEASE_MS)
                time.sleep(0.03)
                cluster.send([name], signal.SIGCONT)
                if asked.result()["ok"]:
                    self.take_lease(path)
                cluster.send([name, *standbys], signal.SIGCONT)
                time.sleep(0.3)

    def file_to_lease(self, pipe):
        folder = f"{self.places.volumes[0]}/once-paused-{self.recorder.now():.3f}"
        pipe.insist("setup", "mkdir", path=folder)
        pipe.insist("setup", "create", path=f"{folder}/leased")
        return f"{folder}/leased"

    def take_lease(self, path):
        deadline = time.monotonic() + RECOVERY_SECONDS
        while not self.probe.call("lease", "lease_acquire", path=path, ttl_ms=1)["ok"]:
            if time.monotonic() > deadline:
                return self.trouble(f"a lease of {LEASE_MS} ms on {path} did not end in {RECOVERY_SECONDS} s")
            time.sleep(0.005)

    def slow_disks(self):
        """The syncs of one node, or of a whole role, take tens or hundreds of milliseconds. One of those nodes then restarts."""
        cluster = self.cluster
        names = cluster.named(random.choice(["acceptor", "replica"]))
        names, delay_ms = random.choice([names, [random.choice(names)]]), random.choice([40, 120, 400])
        with cluster.hooks.ordering(self.say(f"syncs of {delay_ms} ms", names), sync_delay_us=delay_ms * 1000):
            linger()
            self.must_serve_slowly(f"syncs of {delay_ms} ms at {names}", "serves on slow disks")
            cluster.kill([restarted := random.choice(names)])
            cluster.start(restarted)
            if not wait_for(cluster.is_whole, RECOVERY_SECONDS / 2):
                self.trouble(f"with syncs of {delay_ms} ms at {names}, {restarted} did not rejoin: {self.waiting()}", "serves on slow disks")

    def uneven_disks(self):
        """A column has no acceptor to spare, and one of those that it needs takes seconds for a sync."""
        cluster, grid = self.cluster, self.cluster.status["grid"]
        column = random.choice(grid["columns"])
        slow, *down = self.say("slow, down", random.sample(column, 1 + len(column) - grid["write_quorum"]))
        cluster.kill(down)
        with cluster.hooks.ordering([slow], sync_delay_us=2_500_000):
            time.sleep(4)
            self.must_serve_slowly(f"{down} down and syncs of 2.5 s at {slow}", "serves on slow disks", 2 * SETTLING_SECONDS)
        for name in down:
            cluster.start(name, is_untouched=True)
        time.sleep(2.5)  # The last slow sync is part of the fault.

    def thin_host(self, slow_ms=0):
        """A host with one node of every role, and an acceptor of every column, drops large packets in both directions while some writes are large."""
        cluster, firewall = self.cluster, self.cluster.firewall
        host = {random.choice(cluster.named(role)) for role in ("leader", "proxy", "replica", "batcher", "unbatcher")}
        host |= set(self.in_every_column(lambda rows, quorum: 1))
        inside, outside = ([cluster.uids[name] for name in names] for names in (host, cluster.nodes.keys() - host))
        slow = self.say(f"syncs of {slow_ms} ms", [random.choice([name for name in cluster.named("acceptor") if name not in host])]) if slow_ms else []
        promise, seconds = ("serves beside a thin link and a slow disk", 2 * SETTLING_SECONDS) if slow else ("serves beside a thin link", SETTLING_SECONDS)
        with self.clients.more(cluster.program, ["write_pages"] * 2), cluster.hooks.ordering(slow, sync_delay_us=slow_ms * 1000):
            firewall.apply(firewall.between(inside, outside, "meta length > 1400 drop"))
            self.say("drop large packets", sorted(host))
            time.sleep(3)
            self.must_serve_slowly(f"no large packets to or from {sorted(host)}", promise, seconds)
            firewall.apply()
        time.sleep(slow_ms / 1000)  # The last slow sync is part of the fault.

    def thin_host_beside_slow_disk(self):
        self.thin_host(random.choice([300, 1000]))

    def thin_link(self):
        """One node's links pass pings but little else. Every role has a spare, so the cluster must serve."""
        cluster, firewall = self.cluster, self.cluster.firewall
        name = random.choice([self.leader(), *(random.choice(cluster.named(role)) for role in ("proxy", "acceptor", "replica", "batcher"))])
        how = random.choice(["limit rate over 100 kbytes/second drop", "meta length > 1400 drop", "numgen random mod 10 < 2 drop"])
        others = [uid for other, uid in cluster.uids.items() if other != name]
        firewall.apply(firewall.between([cluster.uids[name]], others, how))
        self.say(how, [name])
        time.sleep(3)
        self.must_serve_slowly(f"a thin link to {name} ({how})", "serves beside a thin link")
        linger()
        firewall.apply()

    def cut_links(self, name=None, lost=None, seconds=SETTLING_SECONDS):
        """One node loses its links to some roles, and keeps the others. Every role has a spare, so the cluster must serve."""
        cluster, roles = self.cluster, ["leader", "proxy", "batcher", "acceptor", "replica", "unbatcher"]
        name = name or random.choice([self.leader(), self.leader(), *(random.choice(cluster.named(role) or [self.leader()]) for role in roles[1:])])
        lost = lost or random.sample(roles, random.randint(1, 3))
        others = [other for role in lost for other in cluster.named(role) if other != name] or cluster.named("acceptor")
        cluster.firewall.apply(cluster.firewall.between([cluster.uids[name]], [cluster.uids[other] for other in others if other != name], "drop"))
        self.say(f"cut from {lost}", [name])
        time.sleep(3)
        self.must_serve_slowly(f"{name} cut off from {lost}", "serves beside cut links", seconds)
        cluster.firewall.apply()

    def cut_links_on_slow_disks(self):
        """Elections and routes must also settle while a vote takes longer than it takes to suspect a leader."""
        cluster, delay_ms = self.cluster, random.choice([300, 700])
        cuts = [(self.leader(), ["leader", "proxy"]), (self.leader(), ["leader", "replica"]), *((name, ["replica"]) for name in cluster.named("proxy")), ()]
        with cluster.hooks.ordering(self.say(f"syncs of {delay_ms} ms", cluster.named("acceptor")), sync_delay_us=delay_ms * 1000):
            linger()
            self.cut_links(*random.choice(cuts), seconds=2 * SETTLING_SECONDS)
        time.sleep(delay_ms / 1000)  # The last slow sync is part of the fault.

    def cut_pairs(self, pairs):
        """Each pair is a node and some that it loses its links to. No node may be in two of them."""
        cluster, uids = self.cluster, self.cluster.uids
        cluster.firewall.apply([rule for name, others in self.say("cut", pairs) for rule in cluster.firewall.between([uids[name]], [uids[other] for other in others], "drop")])

    def cut_replicas_on_slow_disks(self):
        """Each replica is cut from one of two proxy leaders, and so all of them must fetch slots from slow acceptors."""
        cluster, delay_ms = self.cluster, random.choice([400, 700])
        replicas = random.sample(cluster.named("replica"), len(cluster.named("replica")))
        with cluster.hooks.ordering(self.say(f"syncs of {delay_ms} ms", cluster.named("acceptor")), sync_delay_us=delay_ms * 1000):
            linger()
            self.cut_pairs([(proxy, replicas[n::2]) for n, proxy in enumerate(cluster.named("proxy")[:2])])
            time.sleep(8)
            self.must_serve_slowly("every replica cut from a proxy leader", "serves while all replicas fetch", 2 * SETTLING_SECONDS)
            cluster.firewall.apply()
        time.sleep(delay_ms / 1000)  # The last slow sync is part of the fault.

    def unheard_proxy(self):
        """Each leader node reaches only one of two proxy leaders, and the active one's hears the batchers but cannot answer them."""
        cluster, leader = self.cluster, self.leader()
        (unheard, sound), standby = random.sample(cluster.named("proxy"), 2), next(name for name in cluster.named("leader") if name != leader)
        self.cut_pairs([(leader, [sound]), (standby, [unheard])])
        cluster.cut([unheard], cluster.named("batcher"))
        time.sleep(3)
        self.must_serve_slowly(f"{leader} cut from {sound}, {standby} from {unheard}, and that unheard by the batchers", "serves beside an unheard proxy")
        cluster.firewall.apply()
        cluster.heal()

    def change_after_cut(self, role):
        """All but one node of a role are cut off, and at once that one is to be removed. If the change is made, the cluster must still serve."""
        cluster = self.cluster
        sound, *cut = random.sample(cluster.named(role), len(cluster.named(role)))
        others = [name for name in cluster.nodes if name not in cut]
        cluster.firewall.apply(cluster.firewall.between(*([cluster.uids[name] for name in names] for names in (cut, others)), "drop"))
        # The firewall passes the first packet of an idle connection, and that would be true evidence of a working link.
        cluster.cut(self.say("cut off", cut), others)
        cluster.cut(others, cut)
        time.sleep(random.choice([0, 0.3, 1, 3]))
        said = cluster.program.run("member", "remove", sound, "--timeout", RECOVERY_SECONDS)
        self.recorder.note("order", args=["member", "remove", sound], status=said.returncode, said=said.stdout + said.stderr)
        time.sleep(3)
        self.must_serve_slowly(f"{cut} cut off, and `member remove {sound}` ended with {said.returncode}", "refuses a change that stops service")
        cluster.firewall.apply()
        cluster.heal()
        if self.recovers("a change after a cut") and sound not in cluster.nodes:
            self.order("member", "add", role)

    def remove_proxy_after_cut(self):
        self.change_after_cut("proxy")

    def remove_unbatcher_after_cut(self):
        self.change_after_cut("unbatcher")

    def flap_links(self):
        """Links between any nodes are cut and mended several times a second, so that leaders and routes keep changing."""
        cluster = self.cluster
        for _ in range(15):
            rules = []
            for name in {random.choice(cluster.named("leader")), *self.some(3)}:
                if others := [cluster.uids[other] for other in self.some(10) if other != name]:
                    rules += cluster.firewall.between([cluster.uids[name]], others, random.choice(["drop", "meta l4proto tcp reject with tcp reset"]))
            cluster.firewall.apply(rules)
            time.sleep(random.uniform(0.05, 0.8))
        cluster.firewall.apply()

    def hung_disk(self):
        """One node's syncs never return. The cluster must serve and say so, and may replace the node. Then the syncs return after all."""
        cluster = self.cluster
        name = random.choice(random.choice([sum(cluster.status["grid"]["columns"], []), cluster.named("replica")]))
        with cluster.hooks.ordering(self.say("hang syncs", [name]), syncs_hang=1):
            self.must_serve_slowly(f"a hung disk at {name}", "serves beside a hung disk")
            if not wait_for(lambda: name in cluster.program.run("health").stdout, RECOVERY_SECONDS / 2):
                self.trouble(f"`gridlog health` does not name {name}, whose disk has hung for {RECOVERY_SECONDS / 2} s", "health tells of a hung disk")
            if random.random() < 0.5:
                self.order("member", "replace", name, promise="replaces a hung disk")

    def step_clocks(self):
        """Every node's wall clock jumps, each by its own amount, again and again. The leader may die in between."""
        cluster = self.cluster
        steps = STEPS_SECONDS + STEPS_WITHOUT_TLS * ("--tls" not in cluster.layout)
        for _ in range(4):
            with contextlib.ExitStack() as stepped:
                for name in cluster.processes:
                    stepped.enter_context(cluster.hooks.ordering([name], clock_step_s=random.choice(steps) * random.choice([-1, 1])))
                linger()
                self.must_serve("true clocks")
                if random.random() < 0.5 and cluster.look():
                    self.kill_leader()
