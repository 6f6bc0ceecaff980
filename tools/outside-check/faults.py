"""What is done to a cluster. A column or a shard has at most Q - 1 bad disks at a time."""

import contextlib
import random
import signal
import time

from cluster import freeze_overwriting, wait_for
from program import Pipe
from recording import verify

RECOVERY_SECONDS = 40
# How soon after a fault the service must be back. The next fault waits for that, so that each recovery can be judged.
NORMAL_SECONDS = 2
# The documents promise that work moves round a bad link in about two seconds. This allows for a busy machine.
SETTLING_SECONDS = 10
# The advice begins with the name of the program's file, which is not `gridlog` for an earlier release.
PAUSE_ADVICE, PAUSE_SECONDS = " split --pause`, and move it again", 5


def linger():
    time.sleep(random.uniform(0.4, 1.6))


class Faults:
    def __init__(self, cluster, recording, load, extras, gateways=None):
        self.extras = [getattr(self, name) for name in extras]
        self.cluster, self.recorder, self.places = cluster, recording.recorder, recording.places
        self.probe = Pipe(cluster.program, self.recorder, 1)
        self.backups, self.load, self.clients, self.gateways = [], load, recording.clients, gateways
        self.is_planner_paused, self.uneven = False, []

    def deck(self):
        cluster = self.cluster
        deck = [self.kill_one, self.kill_leader, self.kill_several, self.kill_all, self.pause, self.pause_leader,
                self.spoil_acceptor, self.spoil_replica, self.forgetful_quorum, self.take_backup, *self.extras]
        if cluster.can_cut:
            deck += [self.partition, self.cut_off_leader]
        if not cluster.status["plain"]:
            deck += [self.lone_old_replica, self.replace_acceptor, self.replace_other]
        if cluster.status["shards"] > 1:
            deck += [self.move_volume, self.move_volume, self.replace_shard]
        if len(cluster.status["grid"]["columns"]) > 1:
            deck += [self.reshape]
        return random.sample(deck, len(deck))

    def run(self, seconds, only, extras_first=False, goes_on=False):
        """Deals faults until the time is up or the cluster does not recover from one, and says whether it is whole."""
        wanted = lambda deck: [fault for fault in deck if not only or fault.__name__ in only]
        deadline, deck = time.monotonic() + seconds, wanted(random.sample(self.extras, len(self.extras)) * extras_first)
        is_whole = True
        while is_whole and time.monotonic() < deadline:
            deck = deck or wanted(self.deck())
            fault = deck.pop()
            self.recorder.note("fault", what=fault.__name__)
            fault()
            self.recorder.note("over", what=fault.__name__)
            over = self.recorder.now()
            is_whole = self.recovers(fault.__name__)
            wait_for(lambda: self.recorder.has_served_all(over), over + NORMAL_SECONDS - self.recorder.now())
            time.sleep(0.3)
        if not goes_on:
            self.probe.close()
        if not is_whole:
            self.recorder.patience = RECOVERY_SECONDS / 2
        return is_whole

    def recovers(self, fault):
        cluster = self.cluster
        is_whole = cluster.wait_until_whole(RECOVERY_SECONDS)
        for name, process in list(cluster.processes.items()):
            if name not in cluster.nodes:
                cluster.kill([name])
            elif process.poll() is not None:
                self.trouble(f"{name} ended by itself with status {process.returncode} after {fault}: {cluster.last_words(name)}", "no crash")
        while cluster.diverged:
            self.trouble(f"{cluster.diverged.pop()} says that it has diverged, after {fault}", "replicas agree")
        if not is_whole:
            self.trouble(f"not whole {RECOVERY_SECONDS} s after {fault}: {self.waiting()}")
        return is_whole

    def waiting(self):
        return {name: node["up"] and node["waiting"] for name, node in self.cluster.nodes.items() if not node["up"] or node["waiting"]}

    def trouble(self, what, promise="keeps working"):
        self.recorder.note("trouble", what=what, promise=promise)

    def say(self, what, names):
        self.recorder.note("step", what=what, names=names)
        return names

    def some(self, most):
        names = list(self.cluster.nodes)
        return random.sample(names, random.randint(1, min(most, len(names))))

    def must_serve(self, despite):
        try:
            for volume in self.places.volumes:
                self.probe.insist("setup", "stat", patience=RECOVERY_SECONDS, path=volume)
            self.probe.insist("setup", "open_session", patience=RECOVERY_SECONDS)
        except TimeoutError as error:
            self.trouble(f"stopped serving for want of {despite} alone: {error}")

    def must_serve_slowly(self, despite, promise, seconds=SETTLING_SECONDS):
        """A new client gives each request one long attempt, since the usual probe gives up before a slow answer can come."""
        requests = [{"op": "stat", "path": volume} for volume in self.places.volumes] + [{"op": "open_session"}]
        with contextlib.closing(Pipe(self.cluster.program, self.recorder, seconds)) as pipe:
            for request in requests:
                if not (answer := pipe.call("setup", **request))["ok"]:
                    return self.trouble(f"with {despite}, {request} got no answer in {seconds} s: {answer}", promise)

    def must_trim(self):
        """Whatever the nodes' settings, the log is trimmed past where it is now."""
        cluster = self.cluster
        seated = sum(cluster.status["grid"]["columns"], [])
        slots = lambda field: [(cluster.nodes[name].get("acceptor") or {}).get(field, 0) for name in seated]
        reached = max(slots("watermark"))
        if not wait_for(lambda: cluster.look() and min(slots("trimmed")) >= reached, RECOVERY_SECONDS):
            self.trouble(f"the log is trimmed to {slots('trimmed')}, {RECOVERY_SECONDS} s after it reached {reached}")

    def must_be_silent(self, why, writes):
        since = self.recorder.now()
        health = self.cluster.program.spawn("health")
        time.sleep(2)
        said = health.communicate()[0]
        self.recorder.note("silence", since=since, why=why, writes=writes)
        if health.returncode != 2:
            self.trouble(f"`gridlog health` ended with {health.returncode} although {why}: {said}", "health tells")

    def restart(self, names, number=signal.SIGKILL, is_tolerated=False):
        self.cluster.kill(self.say(f"end by {number.name}", names), number)
        if len(names) == 1 or is_tolerated:
            self.must_serve(names)
        linger()
        for name in random.sample(names, len(names)):
            if random.random() < 0.3:
                self.cluster.keep_image(name)
            if random.random() < 0.5:
                self.cluster.forget([name])
            self.cluster.start(name, is_untouched=True)

    def kill_one(self):
        self.restart(self.some(1), random.choice([signal.SIGKILL, signal.SIGTERM]))

    def leader(self):
        return self.cluster.status["leader"] or self.cluster.named("leader")[0]

    def kill_leader(self):
        self.restart([self.leader()])

    def kill_several(self):
        self.restart(self.some(8))

    def in_every_column(self, count):
        """`count` takes the rows and Q, which is a majority of them in every layout here."""
        columns = self.cluster.status["grid"]["columns"]
        rows = len(columns[0])
        return [name for column in columns for name in random.sample(column, count(rows, rows // 2 + 1))]

    def kill_most_tolerated(self):
        """As many acceptors as the grid can do without, and the leader, so that there is an election."""
        self.restart([*self.in_every_column(lambda rows, quorum: rows - quorum), self.leader()], is_tolerated=True)

    def spoil_most_tolerated(self):
        cluster = self.cluster
        cluster.kill(list(cluster.nodes))
        for name in self.in_every_column(lambda rows, quorum: quorum - 1):
            self.spoil(name)
        for name in random.sample(list(cluster.nodes), len(cluster.nodes)):
            cluster.start(name)

    def kill_all(self):
        """Everything dies at once, and the disks of an acceptor and a replica do not come back as they were."""
        cluster = self.cluster
        cluster.kill(list(cluster.nodes))
        for role in ["acceptor"] if cluster.status["plain"] else ["acceptor", "replica"]:
            self.spoil(random.choice(cluster.named(role)))
        for name in random.sample(list(cluster.nodes), len(cluster.nodes)):
            cluster.start(name)

    def pause(self, names=None):
        names = self.say("pause", names or self.some(4))
        self.cluster.send(names, signal.SIGSTOP)
        if len(names) == 1:
            self.must_serve(names)
        linger()
        self.cluster.send(names, signal.SIGCONT)

    def pause_leader(self):
        self.pause([self.leader()])

    def partition(self, side=None):
        """Clients mostly still reach both sides, which is when a stale answer could be given."""
        cluster = self.cluster
        side = self.say("cut off", sorted(set(side or self.some(len(cluster.nodes) // 2))))
        rest = [name for name in cluster.nodes if name not in side]
        for senders, receivers in random.sample([(side, rest), (rest, side)], random.choice([1, 2, 2])):
            cluster.cut(self.say("mute towards the other side", senders), receivers)
        if random.random() < 0.3:
            cluster.cut([None], self.say("hide from clients", side))
        if len(side) == 1:
            self.must_serve(side)
        linger()
        linger()
        cluster.heal()

    def cut_off_leader(self):
        """The old leader keeps one node of every other role for company, but no quorum."""
        cluster = self.cluster
        roles = [] if cluster.status["plain"] else ["batcher", "proxy", "acceptor", "replica", "unbatcher"]
        self.partition([self.leader(), *(random.choice(cluster.named(role)) for role in roles)])

    def spoil(self, name):
        how = random.choice([self.cluster.wipe, self.cluster.roll_back, self.cluster.damage])
        self.say(how.__name__, [name])
        how(name)

    def restart_spoiled(self, name):
        self.cluster.kill([name])
        self.spoil(name)
        self.cluster.start(name)

    def spoil_acceptor(self):
        self.restart_spoiled(random.choice(self.cluster.named("acceptor")))

    def spoil_replica(self):
        self.restart_spoiled(random.choice(self.cluster.named("replica")))

    def forgetful_quorum(self):
        """A bare majority chooses writes. One forgets and the others freeze, which leaves those that missed them."""
        column = random.choice(self.cluster.status["grid"]["columns"])
        self.forget_in(random.sample(column, len(column)), random.choice([self.cluster.wipe, self.cluster.roll_back]))

    def column_led_by(self, name):
        """The acceptor, and then the rest of its column in any order."""
        column = next(column for column in self.cluster.status["grid"]["columns"] if name in column)
        return [name, *random.sample([other for other in column if other != name], len(column) - 1)]

    def replayed_clean_stop(self):
        """An acceptor stops cleanly and goes on. Later its disk goes back to that stop, and so looks as if nothing had followed."""
        cluster = self.cluster
        name = random.choice(sum(cluster.status["grid"]["columns"], []))
        cluster.kill([name], signal.SIGTERM)
        cluster.keep_image(name)
        cluster.start(name, is_untouched=True)
        if self.recovers("a clean stop"):
            self.forget_in(self.column_led_by(name), cluster.roll_back)

    def restart_with_others_down(self):
        """As many acceptors of a column are down as it can spare, and one more restarts. A quorum is then alive again."""
        cluster, grid = self.cluster, self.cluster.status["grid"]
        column = random.choice(grid["columns"])
        restarted, *down = self.say("restarted, down", random.sample(column, 1 + len(column) - grid["write_quorum"]))
        number = random.choice([signal.SIGTERM, signal.SIGKILL])
        cluster.kill(down)
        linger()
        has_rebooted = random.random() < 0.2
        cluster.kill([restarted], number)
        cluster.forget([restarted] * has_rebooted)
        cluster.start(restarted, is_untouched=True)
        promise = "serves with a rebooted quorum" if has_rebooted else "serves with a quorum alive"
        self.must_serve_slowly(f"{down} down and {restarted} started again after {number.name}", promise)
        for name in down:
            cluster.start(name, is_untouched=True)

    def forget_in(self, column, forget, may_be_harmless=False):
        """If its votes came to no harm and its machine has not rebooted, the acceptor may serve at once. Then only the answers are judged."""
        cluster, columns = self.cluster, self.cluster.status["grid"]["columns"]
        forgetful, *rest = self.say("forgetful, absent, frozen", column)
        absent, frozen = rest[:len(rest) // 2], rest[len(rest) // 2:]
        cluster.send(absent, signal.SIGSTOP)
        linger()
        cluster.kill([forgetful])
        cluster.send(frozen, signal.SIGSTOP)
        forget(forgetful)
        has_rebooted = random.random() < 0.5
        cluster.forget(self.say("reboot", [forgetful] * has_rebooted))
        cluster.start(forgetful)
        cluster.send(absent, signal.SIGCONT)
        if may_be_harmless and not has_rebooted:
            time.sleep(2)
        else:
            self.must_be_silent(f"{forgetful} had lost its votes and {frozen} was frozen", writes=len(columns) == 1)
        cluster.send(frozen, signal.SIGCONT)

    def peers(self, replica):
        nodes = self.cluster.nodes
        return [n for n in self.cluster.named("replica") if n != replica and nodes[n]["shard"] == nodes[replica]["shard"]]

    def replicas_of(self, shard):
        return [name for name in self.cluster.named("replica") if self.cluster.nodes[name]["shard"] == shard]

    def a_shard(self):
        replica = random.choice(self.cluster.named("replica"))
        return [replica, *self.peers(replica)]

    def lone_old_replica(self):
        """The only replica of a shard that can answer is one that has gone back in time."""
        cluster = self.cluster
        old = random.choice(cluster.named("replica"))
        peers = self.peers(old)
        cluster.send(self.say("pause", peers), signal.SIGSTOP)
        self.restart_spoiled(old)
        time.sleep(2)
        cluster.send(peers, signal.SIGCONT)

    def damaged_beside_laggard(self):
        """A replica with damaged files can reach only a peer that was cut off while the log was trimmed."""
        cluster, (damaged, laggard, *others) = self.cluster, self.a_shard()
        cluster.cut(cluster.nodes.keys() - {laggard}, self.say("cut off", [laggard]))
        time.sleep(3)
        cluster.send(others, signal.SIGSTOP)
        cluster.kill([damaged])
        cluster.damage(self.say("damage", [damaged])[0])
        cluster.heal()
        cluster.cut(cluster.nodes.keys() - {laggard, damaged}, [laggard])
        cluster.start(damaged)
        time.sleep(2)
        cluster.heal()
        cluster.send(others, signal.SIGCONT)

    def strike_compaction(self):
        """A replica dies half way through overwriting an image, with its shard, and is the first back.

        Its disk of that moment is kept, to be rolled back to later."""
        cluster = self.cluster
        replicas = {cluster.processes[name].pid: name for name in cluster.named("replica")}
        if not (victim := replicas.get(freeze_overwriting(list(replicas), cluster.folder, 10))):
            return
        peers = self.peers(victim)
        cluster.kill([victim, *peers])
        how = random.choice([cluster.keep_image, cluster.keep_image, cluster.roll_back, cluster.wipe])
        self.recorder.note("struck", name=victim, then=how.__name__)
        how(victim)
        cluster.start(victim)
        linger()
        linger()
        for name in peers:
            cluster.start(name)
        if cluster.wait_until_whole(RECOVERY_SECONDS):
            verify(cluster.program, self.recorder)

    def fill_acceptors(self):
        """Reads go on. They are of a quiet volume, since one with a rename in flight is held."""
        acceptors = self.cluster.named("acceptor")
        for name in acceptors:
            self.cluster.disks[name].fill()
        deadline = time.monotonic() + 4
        try:
            while time.monotonic() < deadline:
                self.probe.insist("setup", "stat", patience=3, path="/gridlog-bench")
                time.sleep(0.05)
        except TimeoutError as error:
            self.trouble(f"reads stopped for the acceptors' full disks: {error}", "reads beside full disks")
        self.say("a write to full disks", self.probe.call("setup", "open_session"))
        for name in acceptors:
            self.cluster.disks[name].make_room()

    def fill_replicas(self):
        """They must serve on, and one is killed and started again with its disk still full."""
        replicas = self.cluster.named("replica")
        for name in replicas:
            self.cluster.disks[name].fill()
        linger()
        self.must_serve("room on the replicas' disks")
        self.restart([random.choice(replicas)])
        linger()
        for name in replicas:
            self.cluster.disks[name].make_room()

    def flood(self):
        """More load than the cluster can take, with a death in the middle of it."""
        bench = self.load.start(1_000_000, 3, connections=32, threads=2)
        time.sleep(3)
        self.kill_one()
        self.load.finish(bench, self.recorder)

    def order(self, *args, crash=False, stall=False, promise="keeps working", program=None):
        """Runs an operator's command, starting the nodes that it adds, perhaps with a fault in its way."""
        cluster = self.cluster
        command = (program or cluster.program).spawn(*args, "--timeout", RECOVERY_SECONDS)
        if stall:
            epoch = cluster.status["epoch"]
            wait_for(lambda: cluster.look() and cluster.status["epoch"] > epoch or command.poll() is not None, 10)
            cluster.send(cluster.processes, signal.SIGSTOP)
            time.sleep(3)
            cluster.send(cluster.processes, signal.SIGCONT)
        if crash:
            time.sleep(random.uniform(0, 0.3))
            victims = self.say("crash meanwhile", random.choice([[self.leader()], self.some(3), list(cluster.nodes)]))
            self.recorder.note("interrupted", command=args[0], was_running=command.poll() is None)
            cluster.kill(victims)
            for name in victims:
                cluster.start(name)
        wait_for(lambda: cluster.start_newcomers() or command.poll() is not None, 4 * RECOVERY_SECONDS)
        command.kill()
        said = "".join(command.communicate())
        self.recorder.note("order", args=args, status=command.returncode, said=said)
        if command.returncode != 0 and PAUSE_ADVICE in said and not self.is_planner_paused:
            return self.order_with_planner_paused(*args)
        if command.returncode != 0 and not crash:
            self.trouble(f"`gridlog {' '.join(map(str, args))}` failed on a whole cluster: {said}", promise)
        cluster.start_newcomers()
        return command.returncode == 0

    def order_with_planner_paused(self, *args):
        """The planner can spread a volume as fast as a move gathers it. The move then says what to do, and that must work."""
        self.is_planner_paused = True
        with self.clients.splitting:
            self.order("split", "--pause")
            time.sleep(PAUSE_SECONDS)
            has_succeeded = self.order(*args)
            self.order("split", "--resume")
        self.is_planner_paused = False
        return has_succeeded

    def replace_acceptor(self):
        seated = sum(self.cluster.status["grid"]["columns"], [])
        self.order("member", "replace", random.choice(seated), *self.cluster.places_for(1), crash=random.random() < 0.5)

    def replace_other(self):
        self.order("member", "replace", random.choice(self.cluster.named(random.choice(["replica", "leader", "proxy"]))), *self.cluster.places_for(1))

    def reshape(self):
        columns = self.cluster.status["grid"]["columns"]
        self.order("grid", "reshape", "3x1")
        if self.recovers("reshape"):
            self.order("grid", "reshape", f"{len(columns[0])}x{len(columns)}")

    def shards(self):
        return sorted({self.cluster.nodes[name]["shard"] for name in self.cluster.named("replica")})

    def replace_shard(self):
        old = random.choice(self.shards())
        replicas = [name for name in self.cluster.named("replica") if self.cluster.nodes[name]["shard"] == old]
        if self.order("shard", "add", *self.cluster.places_for(len(replicas))) and self.recovers("adding a shard"):
            self.order("shard", "drain", old, stall=True)

    def move_volume(self):
        for volume in random.sample(self.places.volumes, 2):
            shard = random.choice(self.shards())
            if not self.order("volume", "move", volume, shard, crash=random.random() < 0.5):
                self.order("shard", "finish")
            if not self.recovers("move_volume"):
                return

    def take_backup(self):
        place = self.cluster.folder / f"backup-{self.recorder.now():.2f}"
        t0 = self.recorder.now()
        if self.order("backup", "--to", place.as_posix()):
            self.backups.append((place, t0, self.recorder.now()))

    def race_backups(self):
        """Two backups begin together in one place, which can hold only one of them."""
        place, t0 = self.cluster.folder / f"backup-{self.recorder.now():.0f}-raced", self.recorder.now()
        commands = [self.cluster.program.spawn("backup", "--to", place) for _ in range(2)]
        said = ["".join(command.communicate()) for command in commands]
        successes = [command.returncode for command in commands].count(0)
        if successes == 2:
            self.trouble(f"two backups to one place both succeeded: {said}", "backup")
        if successes:
            self.backups.append((place, t0, self.recorder.now()))
