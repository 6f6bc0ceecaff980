"""Clients with many large and small requests in flight, faults for the ways that such traffic takes, and their judge.

A *blob* is a file whose data follows from its name and its `size`, which its only writer counts up.
Some data compresses and some does not. Some fits a sidecar's mailboxes, and some must take the socket.
"""

from __future__ import annotations

import base64
import contextlib
import json
import os
import random
import re
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

from cluster import wait_for
from faults import RECOVERY_SECONDS, linger
from history import DOUBTS, History, grouped, is_settled
from program import Pipe, Program
from tree_faults import TreeFaults

from workloads import Clients

BLOBS = 96
# On both sides of the least that is compressed. Two of the longest overflow a mailbox of requests.
DATA_BYTES = [0, 9, 200, 480, 520, 900, 960, 1030, 4096, 4096]
ZSTANDARD_FRAME = b"\x28\xb5\x2f\xfd"
# Each importer has the names that begin with one of these, and so needs one partition.
IMPORTERS = "aajjkkssttzz"
IMPORTED_FILES = 400


def data_of(name: str, size: int) -> str:
    """Noise, one byte over and over, or a mixture."""
    dice = random.Random(f"{name} {size}")
    length = dice.choice(DATA_BYTES)
    pattern = dice.randbytes(dice.choice([1, 50, length // 2 + 1, length + 1]))
    return base64.b64encode((pattern * length)[:length]).decode()


class WidePipe(Pipe):
    def open(self) -> None:
        self.process = self.program.spawn("pipe", "--timeout", self.timeout, "--in-flight", BLOBS, stderr=None, pipesize=1 << 20)


def start_blobs(clients: Clients, program: Program) -> None:
    for timeout in (0.3, 5):
        clients.start_with(WidePipe(program, clients.recorder, timeout), write_blobs, clients)


def write_blobs(pipe: Pipe, clients: Clients) -> None:
    """Each round reads or writes some of the blobs at once. A write has a guard, so a late one cannot undo a later one."""
    # The judge of the change feed passes over volumes whose names lack the recording's tag.
    volume = f"/blobs-{random.getrandbits(32):x}"
    paths, known = [f"{volume}/{number:x}" for number in range(BLOBS)], dict[str, Any]()
    pipe.insist("setup", "mkdir", path=volume)
    for path in paths:
        pipe.insist("setup", "create", path=path, data=data_of(path, 0))

    def request_for(path: str) -> dict[str, Any]:
        if not (last := known.pop(path, None)):
            return {"op": "stat", "path": path, "full": True}
        return {"op": "set_attr", "path": path, "size": last["size"] + 1, "data": data_of(path, last["size"] + 1), "if_version": last["version"]}

    while not clients.done.wait(0.02):
        requests, t0 = list(map(request_for, random.sample(paths, random.choice([1, 2, 3, 8, BLOBS])))), pipe.recorder.now()
        answers, t1 = pipe.exchange_all(requests), pipe.recorder.now()
        for request, answer in zip(requests, answers):
            request.pop("data", None)
            if request["op"] == "stat" and answer["ok"]:
                known[request["path"]] = answer
                answer["is_intact"] = answer.pop("data", "") == data_of(request["path"], answer["size"])
            pipe.recorder.write(work="blob", t0=t0, t1=t1, req=request, ans=answer)


def check_blobs(history: History) -> Iterator[tuple[str, str]]:
    for calls in grouped(history.of("blob"), lambda call: call.path).values():
        least = most = 0
        for call in calls:
            if call.op == "set_attr":
                if call.settled and not call.ok and most == least:
                    yield "at most once", f"{call}\n  fails its guard, though no other write can have come between"
                most = max(most, call.req["size"]) if call.ok or call.error in DOUBTS else most
                least = most if call.ok else least
            elif call.settled:
                if not call.ok or call.ans["size"] < least:
                    yield "durable", f"{call}\n  is older than the size {least}"
                elif call.ans["size"] > most:
                    yield "definite errors", f"{call}\n  is newer than the size {most}"
                elif not call.ans["is_intact"]:
                    yield "data is intact", f"{call}\n  has other data than was written with that size"
                least = call.ans.get("size", least)


def pages_of(pid: int) -> Iterator[bytes]:
    """The memory that a sidecar shares with each of its clients, who may leave at any time."""
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for start, end in re.findall(r"^(\w+)-(\w+) .*gridlog-mailboxes", Path(f"/proc/{pid}/maps").read_text(), re.MULTILINE):
            with contextlib.suppress(OSError):
                memory.seek(int(start, 16))
                yield memory.read(int(end, 16) - int(start, 16))


class BulkFaults(TreeFaults):
    this_release: str

    def count_shortcuts(self) -> None:
        """No counter shows mailboxes or compression, so this looks at the sidecars' memory and the acceptors' files."""
        cluster = self.cluster
        pages = [page for name in cluster.named("sidecar") for page in pages_of(cluster.processes[name].pid)]
        found = {"mailboxes_in_use": sum(b"/blobs-" in page for page in pages), "compressed_slots": 0}
        for path in (cluster.folder / random.choice(cluster.named("acceptor"))).glob("*/*"):
            with contextlib.suppress(FileNotFoundError):
                found["compressed_slots"] += path.read_bytes().count(ZSTANDARD_FRAME)
        for counter, value in found.items():
            cluster.counters[counter, 0] = max(value, cluster.counters.get((counter, 0), 0))

    def stall(self, processes: list[Any]) -> None:
        for process in random.choices(processes, k=40):
            process.send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.005, 0.05))
            process.send_signal(signal.SIGCONT)
            time.sleep(0.01)

    def stall_and_end(self, names: list[str]) -> None:
        """They stall too briefly to be left. Then one dies, or sleeps until its work has gone elsewhere."""
        self.count_shortcuts()
        self.stall([self.cluster.processes[name] for name in self.say("stall", names)])
        ends: list[Callable[[list[str]], None]] = [self.restart, self.pause, self.partition]
        random.choice(ends)([random.choice(names)])

    def stall_proxies(self) -> None:
        self.stall_and_end(self.cluster.named("proxy"))

    def stall_proxies_and_leader(self) -> None:
        """The leader goes while payloads wait for their slots."""
        self.stall([self.cluster.processes[name] for name in self.cluster.named("proxy")])
        random.choice([self.kill_leader, self.pause_leader])()

    def stall_sidecars(self) -> None:
        self.stall_and_end(self.sidecars())

    def kill_neighbours(self) -> None:
        """Other clients of the sidecars stall and die with requests and answers in their mailboxes."""
        benches = [self.load.start(20_000, 30, connections=200) for _ in range(2)]
        linger()
        self.count_shortcuts()
        self.stall(benches)
        for bench in benches:
            bench.kill()
            bench.communicate()

    def stick_some_batchers(self) -> None:
        """They reach no proxy leader, and so read split directories in parts while the log goes on."""
        cluster = self.cluster
        if cluster.can_cut:
            names = self.say("cut off from the proxies", cluster.named("sidecar") or cluster.named("batcher")[1:])
            cluster.cut(names, cluster.named("proxy"))
            time.sleep(4)
            cluster.heal()

    def split_volume(self, kind: str, cuts: str) -> str:
        volume = f"/{kind}-{self.recorder.now():.2f}"
        self.probe.insist("setup", "mkdir", path=volume)
        for cut in cuts:
            self.order("split", volume, "--at", cut)
        return volume

    def list_on_full_log(self) -> None:
        """A split directory is listed and counted, by a new client, while no write succeeds."""
        cluster, volume, names = self.cluster, self.split_volume("listed", "gp"), ["a", "h", "z"]
        for name in names:
            self.probe.insist("setup", "create", path=f"{volume}/{name}")
        is_full = lambda: not any(is_settled(self.probe.call("setup", "open_session")) for _ in range(3))
        for name in cluster.named("acceptor"):
            cluster.disks[name].fill()
        if wait_for(is_full, RECOVERY_SECONDS):
            with contextlib.closing(Pipe(cluster.program, self.recorder, 5)) as pipe:
                page, use = (pipe.call("setup", op, path=volume) for op in ("list", "quota_get"))
            if not (is_settled(page) and is_settled(use)):
                self.trouble(f"on a full log, a split directory gave {page} and {use}", "reads beside full disks")
            elif [entry["name"] for entry in page.get("entries", [])] != names or use.get("used_names") != len(names):
                self.trouble(f"on a full log, a directory of {names} gave {page} and {use}", "joined pages")
            cluster.counters["lists_on_a_full_log", volume] = 1
        for name in cluster.named("acceptor"):
            cluster.disks[name].make_room()

    def import_at_once(self, volume: str, listings: list[Path], fault: Callable[[], None]) -> list[bool]:
        program = replace(self.cluster.program, binary=self.this_release)
        # Without its notes, a repeated import withholds every missing file that has data.
        env = os.environ | {"XDG_STATE_HOME": str(self.cluster.folder.resolve() / "state")}
        commands = [program.spawn("import", listing, "--into", volume, "--timeout", RECOVERY_SECONDS, env=env) for listing in listings]
        time.sleep(random.uniform(0, 0.2))
        fault()
        self.say("the imports said", sorted({"".join(command.communicate())[-200:] for command in commands}))
        return [command.returncode == 0 for command in commands]

    def race_for_escrow(self) -> None:
        """Imports into different partitions compete, amid a fault, for a quota that is too small. Then it is made exactly large enough."""
        volume = self.split_volume("escrow", "grw")
        wanted = [{f"{first}{index}-{size}": size for size in range(IMPORTED_FILES)} for index, first in enumerate(IMPORTERS)]
        listings = [self.cluster.folder / f"escrow-{index}.list" for index in range(len(wanted))]
        for listing, files in zip(listings, wanted):
            records = ({"path": name, "kind": "file", "mode": 0o644, "owner": 0, "mtime_ms": 1, "size": size, "data": data_of(name, size)}
                       for name, size in files.items())
            listing.write_text("".join(json.dumps(record) + "\0" for record in records))
        unit, amount = random.choice([("names", len), ("bytes", lambda files: sum(files.values()))])
        total, shard = sum(map(amount, wanted)), self.a_shard()
        faults = [self.kill_leader, self.pause_leader, lambda: self.restart(shard), lambda: self.restart(self.cluster.named("proxy"))]
        for limit, fault in ((random.randrange(total // 2, total), random.choice(faults)), (total, lambda: None)):
            self.probe.insist("setup", "quota_set", path=volume, **{unit: limit})
            done = self.import_at_once(volume, listings, fault)
            if not self.recovers("racing imports"):
                return
            found, use = self.files_in(volume), self.probe.insist("setup", "quota_get", path=volume)
            about = f"imports into {volume}, with room for {limit} of {total} {unit}, left {amount(found)}"
            if any(is_done and files.items() - found.items() for is_done, files in zip(done, wanted)):
                self.trouble(f"{about}, and one that succeeded lacks files", "durable")
            if amount(found) > limit or use[f"used_{unit}"] != amount(found):
                self.trouble(f"{about}, and {use}", "exact quotas")
            if limit == total and not all(done):
                self.trouble(f"{about}, and some failed on a whole cluster", "imports finish")
        if self.probe.insist("setup", "create", path=f"{volume}/more", size=1)["ok"] and all(done):
            self.trouble(f"{volume} took a file beyond its quota", "exact quotas")
        self.probe.insist("setup", "delete", path=volume, recursive=True, permanent=True)

    def files_in(self, volume: str) -> dict[str, int]:
        entries: list[Any] = []
        page: dict[str, Any] = {"more": True}
        while page.get("more"):
            request = {"op": "list", "path": volume, "full": True} | ({"after": entries[-1]["name"]} if entries else {})
            if is_settled(answer := self.probe.exchange(request)):
                page = answer
                entries += page["entries"]
        if altered := [entry["name"] for entry in entries if entry.get("data", "") != data_of(entry["name"], entry["size"])]:
            self.trouble(f"{len(altered)} imported files of {volume} have other data, such as {altered[0]}", "data is intact")
        return {entry["name"]: entry["size"] for entry in entries}
