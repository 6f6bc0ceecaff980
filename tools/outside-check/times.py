"""Times failovers and recoveries under a light load, against the times that the documents give.

Every node has a host of its own. Each trial is made several times, and each must keep its time. A stall of this machine is measured, and allowed for.
It needs root and namespaces of its own, and a machine with cores to spare.
"""

import contextlib
import itertools
import random
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, prepare_network
from disks import MemoryDisk
from faults import RECOVERY_SECONDS
from history import Call, is_settled
from interface import Expectations
from program import Pipe
from scenario import WORKLOADS, Load

REPEATS, RATE = 3, 2000
# A failover's time is promised up to the move. What is measured also has a new connection and the call's own trip.
TRIP_SECONDS = 0.025
FAILOVERS = {"D20", "D21", "D22", "D33"}
# A call that takes longer than this is not normal service.
SLOW_SECONDS = 0.25
RECOVERY = 2
VOLUMES = [f"/timed-{n}" for n in range(4)]


class Probes:
    """New clients, so that none remembers an earlier fault. Each reads or writes one volume without a pause of more than 5 ms."""

    def __init__(self, program, timeout=10):
        self.calls, self.done = [], threading.Event()
        self.pipes = [(Pipe(program, None, timeout), {"op": op, "path": volume}) for op in ("set_attr", "stat") for volume in VOLUMES]
        for pipe, request in self.pipes:
            pipe.exchange(request)
        self.threads = [threading.Thread(target=self.probe, args=each, daemon=True) for each in self.pipes]

    def probe(self, pipe, request):
        while not self.done.wait(0.005):
            t0 = time.monotonic()
            answer = pipe.exchange(request)
            self.calls.append(Call("timed", t0, time.monotonic(), request, answer))
        pipe.close()

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        time.sleep(0.3)
        return self

    def __exit__(self, *_):
        self.done.set()
        for thread in self.threads:
            thread.join()


def with_stall(trial):
    """Gives the trial's time, and the longest that this machine meanwhile kept a sleeper from waking."""
    with ThreadPoolExecutor(1) as pool:
        running, stall = pool.submit(trial), 0
        while not running.done():
            due = time.monotonic() + 0.002
            time.sleep(0.002)
            stall = max(stall, time.monotonic() - due)
    return running.result(), stall


def longest_wait(calls, since):
    return max(call.t1 - max(call.t0, since) if call.ok else call.timeout for call in calls if call.t1 > since)


def time_to_normal(calls, since):
    return max([0, *(call.t1 - since for call in calls if not call.ok or call.t1 - call.t0 > SLOW_SECONDS)])


class Trials(Expectations):
    def __init__(self, cluster, only):
        super().__init__(cluster.program.binary)
        self.cluster, self.only = cluster, only

    def judge(self, promise, what, promised, trial):
        if self.only and promise not in self.only:
            return
        times = []
        for _ in range(REPEATS):
            times.append(with_stall(trial))
            self.holds(self.cluster.wait_until_whole(RECOVERY_SECONDS), f"not whole after {what}")
        shown = ", ".join(f"{seconds * 1000:.0f} (stalled {stall * 1000:.0f})" for seconds, stall in sorted(times))
        limit = promised + TRIP_SECONDS * (promise in FAILOVERS)
        print(f"  {promise}, {what}: {shown} ms, against {promised * 1000:.0f}", flush=True)
        self.holds(all(seconds <= limit + stall for seconds, stall in times), f"{promise}, {what}: {shown} ms, where {promised * 1000:.0f} are promised")

    @contextlib.contextmanager
    def killed(self, names, number=signal.SIGKILL):
        self.cluster.kill(names, number)
        yield
        for name in names:
            self.cluster.start(name, is_untouched=True)

    @contextlib.contextmanager
    def frozen(self, names):
        self.cluster.send(names, signal.SIGSTOP)
        yield
        self.cluster.send(names, signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, names, others):
        uids = self.cluster.uids
        self.cluster.firewall.apply(self.cluster.firewall.between([uids[name] for name in names], [uids[name] for name in others], "drop"))
        yield
        self.cluster.firewall.apply()

    def during(self, fault, measure, seconds):
        """Gives what `measure` makes of the calls from the fault's start, while it lasts."""
        with contextlib.ExitStack() as lasting, Probes(self.cluster.program) as probes:
            since = time.monotonic()
            lasting.enter_context(fault)
            time.sleep(seconds)
        return measure(probes.calls, since)

    def after(self, fault):
        with Probes(self.cluster.program) as probes:
            with fault:
                time.sleep(random.uniform(2, 4))
            since = time.monotonic()
            time.sleep(RECOVERY + 1)
        return time_to_normal(probes.calls, since)

    def busiest(self, role):
        """The node of this role that has lately done the most, so that the fault does not strike a spare."""
        cluster = self.cluster
        if role == "leader":
            return cluster.look() and cluster.status["leader"]
        ticks = lambda name: sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{cluster.processes[name].pid}/task").glob("*/schedstat"))
        names = cluster.named(role)
        before = {name: ticks(name) for name in names}
        time.sleep(0.3)
        return max(names, key=lambda name: ticks(name) - before[name])

    @contextlib.contextmanager
    def at_busiest(self, role, fault, *args):
        with fault([self.busiest(role)], *args):
            yield

    def failovers(self, promised):
        for (role, promise), seconds in promised.items():
            for fault, limit in zip((self.killed, self.frozen), seconds):
                self.judge(promise, f"the longest wait for a {fault.__name__} {role}", limit, lambda: self.during(self.at_busiest(role, fault), longest_wait, 1))

    def links(self):
        named = self.cluster.named
        self.judge("D20", "the longest wait for a batcher that gives no results", 0.8,
                   lambda: self.during(self.at_busiest("batcher", self.cut, named("proxy")), longest_wait, 2))
        for role, other in [("leader", "proxy"), ("leader", "acceptor"), ("proxy", "acceptor"), ("proxy", "replica"), ("replica", "proxy"), ("replica", "unbatcher")]:
            self.judge("D23", f"until normal, with a {role} cut off from every {other}", RECOVERY,
                       lambda: self.during(self.at_busiest(role, self.cut, named(other)), time_to_normal, RECOVERY + 1.5))

    def recoveries(self):
        cluster = self.cluster
        acceptors, shard = cluster.named("acceptor"), [name for name in cluster.named("replica") if cluster.nodes[name]["shard"] == 0]
        for what, names in {"every acceptor": acceptors, "a shard": shard, "every node": list(cluster.nodes)}.items():
            for fault in (self.killed, self.frozen):
                self.judge("D24", f"until normal, after {what} was {fault.__name__}", RECOVERY, lambda: self.after(fault(names)))
        self.judge("D24", "until normal, after every acceptor was cut off", RECOVERY, lambda: self.after(self.cut(acceptors, cluster.nodes.keys() - acceptors)))

    def time_to_refusal(self, fault):
        """How long into an outage a new write is still taken, and so left in doubt. Each of the clients sends one, 50 ms after the last."""
        write, moments = {"op": "set_attr", "path": VOLUMES[0]}, [0.9 + 0.05 * n for n in range(24)]
        pipes = [Pipe(self.cluster.program, None, 0.5) for _ in moments]
        for pipe in pipes:
            while not is_settled(pipe.exchange(write)):
                pass
        with fault, ThreadPoolExecutor(len(pipes)) as pool:
            answers = list(pool.map(lambda pipe, moment: time.sleep(moment) or pipe.exchange(write), pipes, moments))
        for pipe in pipes:
            pipe.close()
        return max([moments[0], *(moment for moment, answer in zip(moments, answers) if answer.get("error") != "unavailable")])

    def refusals(self):
        for role, fault in itertools.product(("acceptor", "replica"), (self.killed, self.frozen)):
            self.judge("D27", f"until writes are refused, with every {role} {fault.__name__}", 1, lambda: self.time_to_refusal(fault(self.cluster.named(role))))

    def rolling_restart(self):
        cluster = self.cluster
        with Probes(cluster.program) as probes:
            since = time.monotonic()
            for name in random.sample(list(cluster.nodes), len(cluster.nodes)):
                with self.killed([name], signal.SIGTERM):
                    pass
                deadline = time.monotonic() + RECOVERY_SECONDS
                while cluster.program.run("health").returncode != 0 and time.monotonic() < deadline:
                    time.sleep(0.05)
        return longest_wait(probes.calls, since)


@contextlib.contextmanager
def loaded_cluster(options, flags):
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        Path(folder).chmod(0o755)
        MemoryDisk(Path(folder))  # So that no other user of this machine's disk adds to the times.
        cleanup.callback(unmount, folder)
        settings = {"patience_ms": [options.patience_ms]}
        cluster = Cluster(options.gridlog, f"{folder}/cluster", flags.split(), can_cut=True, settings=settings, own_hosts=True)
        cleanup.callback(cluster.close)
        cluster.wait_until_whole(RECOVERY_SECONDS)
        for volume in VOLUMES:
            cluster.program.run("mkdir", volume).check_returncode()
        bench = Load(cluster, 2000, WORKLOADS / "larchmont.toml").start(RATE, 3600)
        cleanup.callback(bench.wait)
        cleanup.callback(bench.kill)
        yield Trials(cluster, options.only)


def unmount(folder):
    subprocess.run(["umount", "--lazy", folder], check=True)


def run(options):
    prepare_network()
    MemoryDisk(Path("/dev/shm"))
    with loaded_cluster(options, "--lanes 1 --shards 2") as t:
        # A silent proxy leader costs 100 ms and an election. The documents give no time for the loss of an acceptor or a replica, but D24's.
        t.failovers({("leader", "D22"): (0.12, 0.12), ("proxy", "D22"): (0.22, 0.22), ("batcher", "D20"): (0, 0.3), ("unbatcher", "D20"): (0, 0.3),
                     ("acceptor", "D5"): (RECOVERY, RECOVERY), ("replica", "D5"): (RECOVERY, RECOVERY)})
        t.links()
        t.recoveries()
        t.refusals()
        t.judge("D33", "the longest wait in a rolling restart", 0.12, t.rolling_restart)
    with loaded_cluster(options, "--lanes 1 --shards 2 --sidecars 1") as sidecars:
        sidecars.failovers({("sidecar", "D21"): (0.1, 0.1)})
    return t.report("times") & sidecars.report("times, with a sidecar")
