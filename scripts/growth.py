#!/usr/bin/env python3
"""Prints how the messages, connections, CPU and latency of real processes grow with their number.

    GRIDLOG=target/release/gridlog scripts/growth.py 15 60 250 1000

Each node is a process with its own loopback address, so it behaves as on a machine of its own.
Everything runs in a new network namespace. crates/measuring/README.md explains the table.
"""

import argparse
import json
import os
import re
import resource
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

ROLES = ["sidecar", "replica", "proxy", "acceptor", "leader"]
WORKLOAD = """
namespace = { files = 20_000, volumes = 1000, volume_skew = 0.0, depth = [4, 4] }
popularity = { volumes = 0.0 }
renames = { across_volumes = 0.0 }
clients = { in_flight = 1024, requests_per_packet = 1 }
"""
SENT, RECEIVED = "network_sent_messages_total", "network_received_messages_total"
WARM_UP_SECONDS = 3
REMEDIES = ["slots_overdue", "handovers_for_speed", "active_proxies_changed", "slots_relayed"]
REMEDIES += ["slots_fetched", "batches_resent", "reads_hedged", "requests_held", "link_failures"]

Metrics = dict[str, float]
Column = dict[str, str]


def roles_of(nodes: int) -> dict[str, int]:
    """How many nodes have each role. About half are sidecars, and most others replicas."""
    counts = {
        "acceptor": 3 * min(4, 1 + nodes // 250),
        "leader": 2 if nodes < 50 else 3,
        "proxy": max(2, round(nodes / 62)),
        "batcher": 1 + nodes // 160,
    }
    others = nodes - sum(counts.values())
    replicas = 3 * max(1, round(others * 0.156))
    return counts | {"replica": replicas, "sidecar": others - replicas}


def address(kind: int, index: int) -> str:
    return f"127.{kind}.{index // 250}.{index % 250 + 1}"


class Cluster:
    """The processes of one cluster, with the commands that are run on it."""

    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.options = folder, options
        self.http: dict[str, str] = {}
        self.nodes: dict[str, subprocess.Popen[str]] = {}
        self.children: list[subprocess.Popen[str]] = []

    def spawn(self, *words: object, **streams: Any) -> subprocess.Popen[str]:
        command = [self.options.program, *map(str, words)]
        env = os.environ | {"GRIDLOG_CONFIG": "cluster.toml"}
        child = subprocess.Popen(command, cwd=self.folder, env=env, text=True, **streams)
        self.children.append(child)
        return child

    def run(self, *words: object) -> str:
        child = self.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, errors = child.communicate(timeout=self.options.wait + self.options.seconds)
        if child.returncode:
            raise RuntimeError(f"`gridlog {words[0]}` failed: {(output + errors)[-2000:]}")
        return output

    def configure(self, counts: dict[str, int]) -> None:
        (self.folder / "hosts").write_text(
            "".join(
                f"{address(kind, index)} z{index % 3} {role}\n"
                for kind, (role, count) in enumerate(counts.items(), 1)
                for index in range(count)
            )
        )
        self.run(
            *("init", "--hosts=hosts", "-o", "cluster.toml", "--unbatchers=0", "--lanes=1"),
            *("--batchers", counts["batcher"], "--leaders", counts["leader"]),
            *("--proxies", counts["proxy"], "--grid", f"3x{counts['acceptor'] // 3}"),
            *("--shards", counts["replica"] // 3, "--replicas=3"),
        )
        path = self.folder / "cluster.toml"
        text = path.read_text()
        for setting in ["io_threads=0", "memory_limit_mib=2048", *self.options.set]:
            text = re.sub(rf"(?m)^{setting.split('=')[0]} ?=.*\n", "", text)
            text = text.replace("\n[settings]\n", f"\n[settings]\n{setting}\n")
        path.write_text(text)
        members = tomllib.loads(text)["node"]
        self.http = {member["name"]: member["http"] for member in members}
        for name in self.named("acceptor"):
            self.run("format", "--name", name, "--data", name)

    def start(self) -> None:
        for name in self.http:
            with open(self.folder / f"{name}.log", "w") as log:
                words = "node", "--name", name, "--data", name
                self.nodes[name] = self.spawn(*words, stdout=log, stderr=log)
        deadline, waiting = time.monotonic() + self.options.wait, list(self.http)
        while waiting := [name for name, it in self.scrape(waiting).items() if not it.get("ready")]:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{len(waiting)} nodes are not ready, such as {waiting[0]}")
            time.sleep(0.02 + len(waiting) / 1000)

    def stop(self) -> None:
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()

    def named(self, role: str) -> list[str]:
        return [name for name in self.http if name.startswith(role)]

    def metrics(self, name: str) -> Metrics:
        """A node's metrics with its CPU time and the clock, or nothing if it does not answer."""
        connection = HTTPConnection(self.http[name], timeout=5)
        try:
            connection.request("GET", "/metrics")
            page = connection.getresponse().read().decode()
            # This is the ID that clock_getcpuclockid gives for a process.
            cpu = time.clock_gettime(~self.nodes[name].pid << 3 | 2)
        except (OSError, HTTPException):
            return {}
        finally:
            connection.close()
        lines = re.findall(r"(?m)^gridlog_(\w+)\{.*\} (\S+)$", page)
        return {key: float(value) for key, value in lines} | {"cpu": cpu, "at": time.monotonic()}

    def scrape(self, names: Iterable[str]) -> dict[str, Metrics]:
        with ThreadPoolExecutor(16) as threads:
            return dict(threads.map(lambda name: (name, self.metrics(name)), names))

    def leader(self) -> str | None:
        candidates = self.scrape(self.named("leader"))
        leading = (name for name, it in candidates.items() if it.get("leader_leading"))
        return max(leading, key=lambda name: candidates[name]["leader_round"], default=None)


def count(cluster: Cluster, phase: str, column: Column) -> None:
    """Adds the rates of the next few seconds to the column."""
    before = cluster.scrape(cluster.nodes)
    time.sleep(cluster.options.seconds)
    rates: dict[str, Metrics] = {}
    for name, after in cluster.scrape(cluster.nodes).items():
        if not (after and before[name]):
            raise RuntimeError(f"{name} does not answer")
        seconds = after["at"] - before[name]["at"]
        rates[name] = {key: (it - before[name].get(key, 0)) / seconds for key, it in after.items()}
    total: Counter[str] = Counter()
    for each in rates.values():
        total.update(each)
    sockets = int(re.findall(r"TCP: inuse (\d+)", Path("/proc/net/sockstat").read_text())[0])
    # Each node has two listeners, and each connection two ends.
    column[f"{phase}: connections"] = f"{sockets // 2 - len(rates):,}"
    column[f"{phase}: messages/s"] = f"{total[SENT]:,.0f}"
    column[f"{phase}: cores"] = f"{total['cpu']:.1f}"
    column[f"{phase}: elections/s"] = f"{total['elections_won_total']:.1f}"
    for role in ROLES:
        nodes = [rates[name] for name in cluster.named(role)]
        cpu = [100 * it["cpu"] for it in nodes]
        messages = [it[SENT] + it[RECEIVED] for it in nodes]
        column[f"{phase}: each {role}'s % of a core; messages/s (most)"] = (
            f"{sum(cpu) / len(nodes):.1f} ({max(cpu):.1f}); "
            f"{sum(messages) / len(nodes):,.0f} ({max(messages):,.0f})"
        )
    if phase == "Load":
        requests = total["reads_admitted_total"] + total["writes_admitted_total"]
        column["Load: requests/s"] = f"{requests:,.0f}"
        column["Load: messages a request"] = f"{total[SENT] / requests:.1f}"
        counts = (f"{name.replace('_', ' ')} {total[f'{name}_total']:.1f}" for name in REMEDIES)
        column["Load: remedies/s"] = ", ".join(counts)


def load(cluster: Cluster, column: Column) -> None:
    options, sidecars = cluster.options, cluster.named("sidecar")
    (cluster.folder / "workload.toml").write_text(WORKLOAD)
    bench = "bench", "--workload=workload.toml", "--threads=2"
    cluster.run(*bench, "--load-only", "--connections=16")

    def reads() -> list[float]:
        return [it.get("reads_admitted_total", 0) for it in cluster.scrape(sidecars[:24]).values()]

    # The load must outlast both visits to every node.
    seconds, before = options.seconds + 3 + len(cluster.nodes) // 100, reads()
    words = "--rate", options.rate, "--seconds", seconds, "--connections", 2 * len(sidecars)
    with ThreadPoolExecutor(1) as thread:
        running = thread.submit(cluster.run, *bench, *words, "--warmup", WARM_UP_SECONDS, "--json")
        while not running.done():
            if sum(now > then + 1 for now, then in zip(reads(), before)) * 2 >= len(before):
                break
            time.sleep(0.2)
        time.sleep(WARM_UP_SECONDS)
        count(cluster, "Load", column)
        report = json.loads(running.result())
    for kind in "writes", "reads":
        times = report[kind]["p50_ms"], report[kind]["p99_ms"]
        shown = ("none" if it is None else f"{it:.1f}" for it in times)
        column[f"Load: {kind}' p50/p99, ms"] = "/".join(shown)
    column["Load: refused; wrong"] = "{refused}; {wrong}".format(**report)


def longest_write(cluster: Cluster, disturb: Callable[[], object]) -> str:
    """The longest of one client's writes, in ms, until 2 s after the disturbance."""
    streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    pipe = cluster.spawn("pipe", "--timeout", cluster.options.wait, **streams)
    volume = f"/probe{pipe.pid}"

    def write(op: str, path: str) -> float:
        assert pipe.stdin and pipe.stdout
        began = time.monotonic()
        print(json.dumps({"op": op, "path": path}), file=pipe.stdin, flush=True)
        if not json.loads(answer := pipe.stdout.readline() or "{}").get("ok"):
            raise RuntimeError(f"a write failed: {answer}")
        return time.monotonic() - began

    write("mkdir", volume)
    times: list[float] = []
    with ThreadPoolExecutor(1) as thread:
        disturbance, end = thread.submit(disturb), thread.submit(time.sleep, 2)
        while not end.done():
            times.append(write("create", f"{volume}/{len(times)}"))
            time.sleep(0.005)
        disturbance.result()
    pipe.kill()
    return f"{max(times) * 1000:,.0f}"


def disturb(cluster: Cluster, column: Column) -> None:
    def add_sidecars(number: int) -> None:
        hosts = (f"{address(9, index)} sidecar\n" for index in range(number))
        (cluster.folder / "new-hosts").write_text("".join(hosts))
        cluster.run("member", "add", "sidecar", "--hosts=new-hosts", "--no-wait")

    def kill_leader() -> None:
        leader = cluster.nodes[cluster.leader() or sys.exit("there is no leader")]
        began = time.monotonic()
        leader.kill()
        leader.wait()
        while not cluster.leader() and time.monotonic() < began + cluster.options.wait:
            time.sleep(0.005)
        column["Election, ms"] = f"{(time.monotonic() - began) * 1000:,.0f}"

    column["Longest write as a sidecar joins, ms"] = longest_write(cluster, lambda: add_sidecars(1))
    column["The same as 200 join"] = longest_write(cluster, lambda: add_sidecars(201))
    column["Longest write in that election, ms"] = longest_write(cluster, kill_leader)


def measure(cluster: Cluster, nodes: int, column: Column) -> None:
    counts = roles_of(nodes)
    column[" / ".join(ROLES).capitalize()] = " / ".join(str(counts[role]) for role in ROLES)
    cluster.configure(counts)
    began = time.monotonic()
    cluster.start()
    column["Start, s"] = f"{time.monotonic() - began:.1f}"
    time.sleep(3 + nodes / 200)
    count(cluster, "Idle", column)
    load(cluster, column)
    if not cluster.options.steady:
        disturb(cluster, column)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("sizes", nargs="+", type=int, metavar="NODES", help="12 or more")
    parser.add_argument("--rate", type=int, default=2000, help="requests a second (2000)")
    parser.add_argument("--seconds", type=int, default=5, help="the length of each count (5)")
    parser.add_argument("--wait", type=int, default=120, help="seconds until a step fails (120)")
    parser.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE")
    parser.add_argument("--steady", action="store_true", help="add no sidecar, and kill no leader")
    options = parser.parse_args()
    options.program = os.path.abspath(os.environ.get("GRIDLOG", "target/release/gridlog"))
    if min(options.sizes) < 12:
        parser.error("a cluster needs 12 nodes or more")
    if "GROWTH_HAS_NAMESPACE" not in os.environ:
        unshare = ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, *sys.argv]
        os.execvpe("unshare", unshare, os.environ | {"GROWTH_HAS_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    columns: list[Column] = []
    try:
        for nodes in options.sizes:
            print(f"measuring {nodes} nodes", file=sys.stderr)
            columns.append({"Nodes": f"{nodes:,}", "---": "---"})
            with tempfile.TemporaryDirectory(prefix="growth-") as folder:
                cluster = Cluster(Path(folder), options)
                try:
                    measure(cluster, nodes, columns[-1])
                finally:
                    cluster.stop()
    except (RuntimeError, OSError, subprocess.TimeoutExpired) as error:
        sys.exit(f"error: {error}")
    finally:
        for row in dict.fromkeys(row for column in columns for row in column):
            print(f"| {row} | {' | '.join(column.get(row, '') for column in columns)} |")


if __name__ == "__main__":
    main()
