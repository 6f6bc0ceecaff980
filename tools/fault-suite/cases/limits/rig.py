"""Shared by these cases: machines that each run `gridlog host` on a disk of their own, loads, and what is watched."""

import contextlib
import glob
import json
import os
import re
import signal
import subprocess
import threading
import time

from harness.case import SetUpFailed, need, now, say, short, wait_for, within
from harness.cluster import Hosts
from harness.layouts import zoned
from harness.load import Load
from harness.programs import PROGRAM, resident_mib


def option(name, default):
    return type(default)(os.environ.get(name, default))


class Site(Hosts):
    """Each machine has a disk of `disk_mib` in memory, or with 0 a folder on the real disk."""

    new_sessions = True

    def __init__(self, *layout, hosts, disk_mib=0, program=PROGRAM, tls=True, **settings):
        self.program = program
        super().__init__(*layout, *["--tls"] * tls, hosts=hosts, settings=settings)
        self.machines = [line.split()[0] for line in hosts]
        self.services, self.peaks, self.watching = {}, {}, False
        for host in self.machines:
            mib = disk_mib(host) if callable(disk_mib) else disk_mib
            os.makedirs(self.disk(host), exist_ok=True)
            if mib:
                self.mount(self.disk(host), "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs")

    def disk(self, host):
        return f"{self.dir}/{host}"

    def boot(self, host, *flags, program=None, env=None):
        with open(self.path(f"{host}.log"), "a") as log:
            command = ["host", "--host", host, "--data", self.disk(host), *flags]
            self.services[host] = self.spawn(*command, program=program, env=env, stdout=log, stderr=log)

    def boot_all(self):
        for host in self.machines:
            self.boot(host, "--format")
        wait_for(60, self.is_well, "the cluster did not start")

    def pids(self, host):
        """The processes of a machine's nodes."""
        if host not in self.services:
            return []
        found = []
        for path in glob.glob(f"/proc/{self.services[host].pid}/task/*/children"):
            with contextlib.suppress(OSError):
                found += map(int, open(path).read().split())
        return found

    def processes(self):
        """The process of each node or server, by the names that it was started with."""
        found = {}
        for host in list(self.services):
            for pid in self.pids(host):
                with contextlib.suppress(OSError, ValueError):
                    words = open(f"/proc/{pid}/cmdline").read().split("\0")
                    names = words[words.index("--name") + 1].split(",")
                    found[next((it for it in names if it.startswith("replica")), names[0])] = pid
        return found

    def signal_host(self, number, *hosts):
        for pid in [pid for host in hosts for pid in [self.services[host].pid, *self.pids(host)]]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def crash(self, *hosts):
        pids = [pid for host in hosts for pid in self.pids(host)]
        self.signal_host(signal.SIGKILL, *hosts)
        for host in hosts:
            self.services.pop(host).wait()
        within(20, lambda: not any(resident_mib(pid) for pid in pids), pause=0.02)

    def halt(self, host):
        self.services[host].terminate()
        self.services.pop(host).wait()

    def wipe(self, host):
        self.keep_logs(host)
        subprocess.run(["find", self.disk(host), "-mindepth", "1", "-delete"])

    def keep_logs(self, host):
        for path in glob.glob(f"{self.disk(host)}/*.log"):
            with open(self.path(f"old-{os.path.basename(path)}"), "a") as file:
                file.write(open(path, errors="replace").read())

    def logs(self):
        paths = glob.glob(self.path("*.log")) + glob.glob(f"{self.dir}/*/*.log")
        return {os.path.basename(it): open(it, errors="replace").read() for it in paths}

    def complaints(self, pattern=r"ERROR|panick|WARN", most=4):
        """Prints what the nodes have logged, with like lines counted together."""
        for name, text in sorted(self.logs().items()):
            kinds = {}
            for line in text.splitlines():
                if re.search(pattern, line):
                    kinds.setdefault(re.sub(r"\d+", "N", line)[:150], []).append(line)
            for lines in list(kinds.values())[:most]:
                print(f"  {name} x{len(lines)}: {lines[0][:300]}")

    def save_logs(self):
        if folder := os.environ.get("LOGS"):
            os.makedirs(folder, exist_ok=True)
            for name, text in self.logs().items():
                with open(f"{folder}/{name}", "w") as file:
                    file.write(text)

    def __exit__(self, *more):
        self.watching = False
        self.save_logs()
        for host in list(self.services):
            self.signal_host(signal.SIGKILL, host)
        super().__exit__(*more)

    def used_mib(self, host):
        if os.path.ismount(self.disk(host)):
            it = os.statvfs(self.disk(host))
            return (it.f_blocks - it.f_bfree) * it.f_frsize >> 20
        return int((subprocess.run(["du", "-sm", self.disk(host)], capture_output=True).stdout.split() or [0])[0])

    def troubles(self):
        done = self.attempt("health", "--json", seconds=20)
        with contextlib.suppress(ValueError):
            return sorted({it["kind"] for it in json.loads(done.stdout)["troubles"]})
        return [short(done.stderr)]

    def watch(self, every=5, more=lambda: "", most_mib=30_000):
        """Notes each process's peak memory, prints a line now and then, and ends everything before memory runs out."""
        self.watching = True

        def guard():
            while self.watching:
                sizes = {name: resident_mib(pid, "VmHWM") or 0 for name, pid in self.processes().items()}
                for name, mib in sizes.items():
                    self.peaks[name] = max(mib, self.peaks.get(name, 0))
                pids = [*self.processes().values(), *(it.pid for it in self.started)]
                if sum(resident_mib(pid) or 0 for pid in pids) > most_mib:
                    say("too much memory:", sizes)
                    os.kill(os.getpid(), signal.SIGTERM)
                time.sleep(0.25)

        def tell():
            while self.watching:
                time.sleep(every)
                sizes = {
                    name: resident_mib(pid) for name, pid in self.processes().items() if name.startswith("replica")
                }
                disks = [self.used_mib(host) for host in self.machines]
                say("   MiB", *sizes.values(), "disks", *disks, ",".join(self.troubles()), more())

        for work in [guard, tell] if every else [guard]:
            threading.Thread(target=work, daemon=True).start()

    def workload(self, name, files, volumes=None, threads=3):
        """Loads a workload's files, and returns the flags that name it."""
        flags = [
            "--workload",
            name if "/" in name else f"workloads/{name}.toml",
            "--files",
            files,
            "--threads",
            threads,
        ]
        flags += ["--volumes", volumes] if volumes else []
        began = now()
        done = self.attempt("bench", *flags, "--load-only", seconds=400)
        need(done.returncode == 0, f"loading failed: {short(done.stderr)}")
        say(f"loaded {files} files in {now() - began:.0f} s")
        return flags


def servers(*layout, extra=(), **more):
    return Site("--servers", 3, "--cores", 4, *layout, hosts=[*zoned(1, 1, 1), *extra], **more)


def zones(*layout, extra=(), **more):
    return Site("--spares", 1, *layout, hosts=[*zoned(3, 3, 3), *extra], **more)


class Offered(Load):
    """An open-loop load, which checks its answers."""

    def __init__(self, cluster, flags, rate, seconds, lead=4):
        super().__init__(cluster, flags, rate, seconds, start=int(time.time()) + lead)

    def second(self):
        return round(time.time() - self.start, 1)

    def note(self, *words):
        say(f"second {self.second()}:", *words)

    def table(self, step=2):
        print("second  writes/s   reads/s refused/s  mean ms")
        for s in range(0, self.seconds, step):
            counts = (self.total(it, s, s + step) // step for it in ("writes", "reads", "refused"))
            print(f"{s:6}", *(f"{it:9}" for it in counts), f"{self.mean_ms(s, s + step):8}")
        print(
            {key: self.report.get(key) for key in ("wrong", "digests", "refused", "lost_service_s", "longest_gap_ms")}
        )
        print([it[-200:] for it in self.report["raw"].get("wrong_examples", [])[:5]], flush=True)
        return self

    def longest_stop(self, field="writes", below=0.05, start=0):
        """The longest time, in seconds, in which under this share of the usual number were answered."""
        usual = sorted(tick[field] for tick in self.ticks)[len(self.ticks) * 9 // 10]
        longest = run = 0
        for tick in self.ticks[start * 10 : self.seconds * 10]:
            run = run + 1 if tick[field] <= below * usual else 0
            longest = max(longest, run)
        return longest / 10


class Ledger(threading.Thread):
    """Makes, moves and reads its own files one call at a time, and later finds all that was acknowledged."""

    def __init__(self, cluster, directory, other=None, timeout=5):
        super().__init__(daemon=True)
        self.cluster, self.here, self.there = cluster, directory, other or directory
        self.ask, self.going, self.files, self.wrong, self.calls = cluster.client(timeout=timeout), True, {}, [], []
        for path in {self.here, self.there}:
            cluster.client(timeout=30).mkdirs(path)
        self.start()

    def call(self, op, **fields):
        began = now()
        answer = self.ask(op, **fields)
        self.calls.append((began, now(), op, answer.get("error")))
        return answer

    def run(self):
        number = 0
        with contextlib.suppress(OSError, ValueError, SetUpFailed):
            while self.going:
                number += 1
                time.sleep(0.01)
                name = f"{number * 2654435761 % 2**32:08x}"
                old, new = f"{self.here}/{name}", f"{self.there}/{name}-moved"
                made = self.call("create", path=old, size=number)
                if not made["ok"]:
                    if made["error"] == "exists":
                        self.wrong.append(f"a new name exists: {old}")
                    self.files[number] = None, [None] if made["error"] != "unknown" else [None, old], old, new
                    continue
                moved = self.call("rename", **{"from": old, "to": new})
                if moved.get("error") in ("not_found", "exists"):
                    self.wrong.append(f"rename of {old} gave {moved}")
                places = [new] if moved["ok"] else [old, new] if moved["error"] == "unknown" else [old]
                self.files[number] = made["id"], places, old, new
                if len(places) == 1:
                    seen = self.call("stat", path=places[0])
                    if seen.get("error") == "not_found" or seen["ok"] and seen["id"] != made["id"]:
                        self.wrong.append(f"stat of {places[0]} gave {seen}")

    def longest_gap(self, op="create", start=0, end=None):
        times = [it[1] for it in self.calls if it[2] == op and not it[3] and start < it[1] < (end or now())]
        times = [start or self.calls[0][0], *times, end or self.calls[-1][1]]
        return round(max(b - a for a, b in zip(times, times[1:])), 1)

    def finish(self, cluster=None):
        self.going = False
        self.join(30)
        ask = (cluster or self.cluster).client(timeout=30)
        for number, (made, places, old, new) in self.files.items():
            answers = {path: ask("stat", path=path) for path in (old, new)}
            need(all(it["ok"] or it["error"] == "not_found" for it in answers.values()), f"cannot read back: {answers}")
            found = [path for path, it in answers.items() if it["ok"]] or [None]
            is_same = all(it["size"] == number and made in (None, it["id"]) for it in answers.values() if it["ok"])
            if len(found) > 1 or found[0] not in places or not is_same:
                self.wrong.append(f"file {number} should be at {places}, and is at {found}")
        errors = {}
        for call in self.calls:
            errors[call[3]] = errors.get(call[3], 0) + 1
        say(
            f"{self.here}: {errors}, longest gaps {self.longest_gap()} and {self.longest_gap('stat')} s, wrong: "
            f"{self.wrong[:3]}"
        )
        return self.wrong
