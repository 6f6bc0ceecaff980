"""Loads on a cluster, and what their clients saw."""

import base64
import json
import os
import re
import subprocess
import tempfile
import threading
import time

from .case import SetUpFailed, exceeds, need, need_luck, now, short
from .cluster import Hosts
from .disks import SlowSyncs

# A load that is ready a little late has missed its fault. One that is later than this has found a slow cluster.
MOST_LATE_S = 10


class Dedicated(Hosts):
    """A cluster with TLS in which each node has an address, and a disk that can be slowed."""

    def __init__(self, batchers=2, shards=1, unbatchers=2, machine="metadata", settings=None):
        counts = dict(batcher=batchers, leader=2, proxy=2, acceptor=3, replica=2 * shards, unbatcher=unbatchers)
        roles = [role for role, count in counts.items() for _ in range(count)]
        layout = f"--tls --leaders 2 --proxies 2 --replicas 2 --lanes 1 --machine {machine} "
        layout += f"--batchers {batchers} --unbatchers {unbatchers} --shards {shards}"
        hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(roles, 1)]
        super().__init__(*layout.split(), hosts=hosts, settings={"memory_limit_mib": 2048, **(settings or {})})
        self.disks = {name: SlowSyncs() for name in self.named("acceptor")}

    def start(self, name, env=None):
        return super().start(name, env=self.disks[name].env if name in self.disks else env)

    def slow_syncs(self, acceptors, milliseconds):
        for name in acceptors:
            self.disks[name].take(milliseconds)


def workload_file(cluster, text):
    with tempfile.NamedTemporaryFile("w", suffix=".toml", dir=cluster.root, delete=False) as file:
        file.write(text)
    return file.name


def loaded(cluster, text, volumes=1):
    """Loads 50,000 files for a workload, and returns the flags that name it."""
    flags = ["--workload", workload_file(cluster, text), "--files", 50_000, "--volumes", volumes, "--threads", 1]
    cluster.run("bench", *flags, "--load-only")
    return flags


def bench(cluster, text, *flags):
    """Starts a workload whose results the case does not read, and returns its process."""
    path = workload_file(cluster, text)
    with open(f"{path}.log", "w") as log:
        process = cluster.spawn("bench", "--workload", path, *flags, stdout=log, stderr=subprocess.STDOUT)
    time.sleep(0.5)
    need(process.poll() is None, short(open(log.name).read()))
    return process


class Load:
    """An open-loop load that runs in the background. Times are seconds from its start."""

    def __init__(self, cluster, flags, rate, seconds, start=None):
        self.start, self.seconds = start or int(time.time()) + 3, seconds
        self.output, self.errors = (tempfile.TemporaryFile("w+", dir=cluster.root) for _ in range(2))
        self.process = cluster.spawn(
            "bench",
            *flags,
            "--json",
            "--rate",
            rate,
            "--seconds",
            seconds,
            "--warmup",
            0,
            "--start-at",
            self.start,
            stdout=self.output,
            stderr=self.errors,
        )

    def at(self, second):
        time.sleep(max(0, self.start + second - time.time()))

    def finish(self):
        self.process.wait(self.seconds + 90)
        self.output.seek(0), self.errors.seek(0)
        try:
            self.report = json.load(self.output)
        except ValueError:
            said = short(self.errors.read())
            late = re.search(r"the start was ([\d.]+)s ago", said)
            need(not late or not exceeds(float(late[1]), MOST_LATE_S), f"the load's set-up was far too slow: {said}")
            need_luck("choose a later --start-at" not in said, f"the load was not ready in time: {said}")
            need(False, f"the load gave no report: {said}")
        self.ticks = self.report["raw"]["timeline"]
        return self

    def total(self, field, start, end):
        return sum(tick[field] for tick in self.ticks[round(start * 10) : round(end * 10)])

    def answers(self, start, end):
        return self.total("reads", start, end) + self.total("writes", start, end)

    def answered(self, start, end):
        """The answers in this span, as a percentage of the requests that fell due in it."""
        return round(100 * self.answers(start, end) / max(1, self.total("due", start, end)))

    def writes_against(self, usual, start, end):
        """The rate of answered writes in this span, as a percentage of that in the span `usual`."""
        return round(
            100
            * self.total("writes", start, end)
            / (end - start)
            / max(1, self.total("writes", *usual) / (usual[1] - usual[0]))
        )

    def mean_ms(self, start, end):
        return round(self.total("total_latency_us", start, end) / max(1, self.answers(start, end)) / 1000)

    def show(self):
        seconds = range(self.seconds)
        print("% answered:", *(f"{self.answered(s, s + 1):4}" for s in seconds))
        print(
            "% failed:  ",
            *(
                f"{round(100 * self.total('refused', s, s + 1) / max(1, self.total('due', s, s + 1))):4}"
                for s in seconds
            ),
        )
        print("mean ms:   ", *(f"{self.mean_ms(s, s + 1):4}" for s in seconds), flush=True)
        return self


class Probes:
    """Clients that each write and read a file in a volume of their own, and record every call."""

    def __init__(self, cluster, count=4, timeout=2, pause=0.01, prefix="/probe"):
        self.calls, self.going, self.pause, self.waiting = [], True, pause, {}
        patient = cluster.client()
        for i in range(count):
            need(
                patient("mkdir", path=f"{prefix}{i}")["ok"] and patient("create", path=f"{prefix}{i}/f")["ok"],
                "cannot create a file",
            )
            for op in ("set_attr", "stat"):
                threading.Thread(
                    target=self.loop, args=(cluster.client(timeout=timeout), op, f"{prefix}{i}/f"), daemon=True
                ).start()

    def loop(self, ask, op, path):
        try:
            while self.going:
                self.waiting[op, path] = began = now()
                answer = ask(op, path=path)
                self.calls.append((began, now(), op, path, answer.get("error")))
                time.sleep(self.pause)
        except (OSError, ValueError, SetUpFailed):
            self.waiting.pop((op, path))

    def during(self, start, end, op=None):
        return [call for call in self.calls if call[1] > start and call[0] < end and op in (None, call[2])]

    def longest_gap(self, start, end, op=None):
        """The longest time within the span for which some client had no success."""
        gaps = []
        for client in list(self.waiting):
            if op in (None, client[0]):
                times = (
                    [start] + [c[1] for c in self.calls if c[2:4] == client and not c[4] and start < c[1] < end] + [end]
                )
                gaps += [b - a for a, b in zip(times, times[1:])]
        return max(gaps)

    def summary(self, start, end, op=None):
        calls = self.during(start, end, op)
        took = sorted(call[1] - call[0] for call in calls) or [end - start]
        return (
            f"{sum(not call[4] for call in calls)} of {len(calls)} calls succeeded, median "
            f"{took[len(took) // 2] * 1000:.0f} ms, "
            f"longest gap {self.longest_gap(start, end, op):.2f} s"
        )


def noisy_line(size: int) -> bytes:
    """A line that keeps its size in the log, where slots are compressed."""
    return os.urandom(size).translate(bytes.maketrans(b"\r\n", b"rn")) + b"\n"


def noisy_name() -> str:
    """A name of 250 bytes that keeps at least three quarters of its size in the log."""
    return base64.urlsafe_b64encode(os.urandom(250))[:250].decode()


def long_names(directory, count, start=0):
    """Names of 250 bytes. About 240 of them make a directory too large to be carried in a vote."""
    return [f"{directory}/{number:09}{'x' * 241}" for number in range(start, start + count)]


def in_parallel(cluster, items, work, clients=16, timeout=30):
    """Calls `work(client, item)` for each item from several clients, and returns the results."""
    items = list(items)
    results = [None] * len(items)

    def run(ask, first):
        for index in range(first, len(items), clients):
            results[index] = work(ask, items[index])

    threads = [
        threading.Thread(target=run, args=(cluster.client(timeout=timeout), n), daemon=True) for n in range(clients)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    need(None not in results, "a client broke")
    return results
