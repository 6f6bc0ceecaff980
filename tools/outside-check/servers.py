"""A cluster of three servers, whose members share a process, and what is done to it.

A fault that strikes one member's process strikes the whole server. The members of an earlier release run apart.
"""

from __future__ import annotations

import itertools
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from dataclasses import replace
from pathlib import Path
from typing import Any

from bulk import BulkFaults
from cluster import FIRST_UID, OWN_HOSTS_PORT, Cluster
from history import grouped
from upgrades import UpgradeFaults

# The healer has then had time to act.
ZONE_LOSS_SECONDS = 18


class ServerCluster(Cluster):
    def __init__(self, *args: Any) -> None:
        self.servers: list[list[str]] = []
        self.logs: dict[str, str] = {}
        # The programs that cannot run several members in one process.
        self.earlier_releases = [] if "--servers" in args[2] else [args[0]]
        super().__init__(*args)

    def lay_out_on_hosts(self, layout: list[str]) -> None:
        """Three hosts in three zones. Ports are distinct, since links are cut by port."""
        self.folder.mkdir()
        hosts, config, ports = self.folder / "hosts", Path(self.program.config), itertools.count(OWN_HOSTS_PORT)
        hosts.write_text("".join(f"127.0.0.{number} zone-{number}\n" for number in (1, 2, 3)))
        self.program.run("init", "--hosts", hosts, "-o", config, *layout).check_returncode()
        config.write_text(re.sub(r"(127\.0\.0\.\d):\d+", lambda found: f"{found[1]}:{next(ports)}", config.read_text()))
        for name in re.findall(r'name = "(acceptor.*)"', config.read_text()):
            self.program.run("format", "--name", name, "--data", self.folder / name).check_returncode()

    def look(self) -> Any:
        nodes = super().look()
        if not self.servers:
            machine = lambda name: nodes[name]["address"].split(":")[0] if self.earlier_releases else nodes[name]["pid"]
            self.servers = list(grouped([name for name in nodes if name not in self.named("sidecar")], machine).values())
            assert len(self.servers) == 3, self.servers
        return nodes

    def is_whole(self) -> Any:
        """A grid that the healer has shrunk can spare no server, so it must have grown again."""
        return super().is_whole() and len(self.status["grid"]["columns"][0]) == len(self.servers)

    def server_of(self, name: str) -> list[str]:
        return [member for member in next((it for it in self.servers if name in it), [name]) if member in self.nodes]

    def with_siblings(self, names: Iterable[str]) -> list[str]:
        return sorted({member for name in names for member in self.server_of(name)})

    def start(self, name: str, is_untouched: bool = False) -> None:
        """Starts all the members of its server that do not run."""
        if name in self.processes:
            return
        names, binary = [member for member in self.server_of(name) if member not in self.processes], random.choice(self.binaries)
        uid = self.uids.get(name, FIRST_UID + len(self.uids)) if self.can_cut else None
        for member in names:
            (self.folder / member).mkdir(exist_ok=True)
            if (self.folder / "certs").exists() and not (self.folder / "certs" / f"{member}.pem").exists():
                self.program.run("certs", "node", member)
            if not (self.folder / f"{member}.image").exists():
                self.keep_image(member)
            self.uids[member] = uid
            self.hand_over(member, self.folder / member)
        for group in [[member] for member in names] if binary in self.earlier_releases else [names]:
            data = self.folder if len(group) > 1 else self.folder / group[0]
            with open(self.folder / f"{group[0]}.log", "a") as log:
                process = replace(self.program, binary=binary).spawn("node", "--name", ",".join(group), "--data", data, *self.node_args,
                                                                     stdin=subprocess.DEVNULL, stdout=log, stderr=log, user=uid, group=uid)
            self.processes |= dict.fromkeys(group, process)
            self.logs |= dict.fromkeys(group, group[0])

    def kill(self, names: list[str], number: int = signal.SIGKILL) -> None:
        """A member that has been removed must end alone, so its process is left to the others."""
        removed = [self.processes.pop(name) for name in names if name not in self.nodes and name in self.processes]
        doomed = {self.processes[name] for name in names if name in self.processes} | set(removed).difference(self.processes.values())
        self.processes = {name: process for name, process in self.processes.items() if process not in doomed}
        for process in doomed:
            process.send_signal(number)
        for process in doomed:
            process.wait()

    def keep_image(self, name: str) -> None:
        if name not in self.processes:
            super().keep_image(name)

    def forget(self, names: Iterable[str]) -> None:
        super().forget([name for name in self.with_siblings(names) if name not in self.processes])

    def cut(self, senders: Iterable[str | None], receivers: list[str]) -> None:
        """The members of a server run as one user, and so need only one rule."""
        super().cut({self.uids.get(name): name for name in senders}.values(), receivers)

    def last_words(self, name: str) -> Any:
        return super().last_words(self.logs[name])


class ServerFaults(BulkFaults, UpgradeFaults):
    bucket = None

    def deck(self) -> list[Callable[[], None]]:
        deck = [self.kill_one, self.kill_leader, self.kill_several, self.kill_all, self.pause, self.pause_leader, self.pause_server,
                self.spoil_acceptor, self.spoil_replica, self.spoil_server, self.forgetful_quorum, self.lone_old_replica,
                self.take_backup, *self.extras]
        if self.cluster.can_cut:
            deck += [self.partition, self.cut_off_leader, self.lose_zone]
        return random.sample(deck, len(deck))

    def a_server(self) -> Any:
        return self.cluster.server_of(random.choice(self.cluster.named("acceptor")))

    def pause_server(self) -> None:
        names = self.say("pause", self.a_server())
        self.cluster.send(names, signal.SIGSTOP)
        self.must_serve(names)
        time.sleep(random.uniform(0.1, 5))
        self.cluster.send(names, signal.SIGCONT)

    def spoil_server(self) -> None:
        """The machine reboots, and all its members' folders are empty, old or damaged."""
        names = self.a_server()
        self.cluster.kill(names)
        self.cluster.forget(names)
        self.must_serve(names)
        for name in names:
            self.spoil(name)
        self.cluster.start(names[0])

    def partition(self, side: list[str] | None = None) -> None:
        super().partition(self.cluster.with_siblings(side) if side else self.a_server())

    def cut_off_leader(self) -> None:
        self.partition([self.leader()])

    def lose_zone(self) -> None:
        """A server falls silent for everybody, and closes no connection. It may lose its disks meanwhile."""
        cluster, lost = self.cluster, self.say("lose", self.a_server())
        rest = [name for name in cluster.nodes if name not in lost]
        cluster.cut([*rest, None], lost)
        cluster.cut(lost, rest)
        deadline = time.monotonic() + ZONE_LOSS_SECONDS
        while time.monotonic() < deadline:
            self.must_serve_slowly(f"{lost} lost", "serves with a quorum alive")
            time.sleep(1)
        if random.random() < 0.5:
            cluster.kill(self.say("wipe", lost))
            cluster.forget(lost)
            for name in lost:
                cluster.wipe(name)
            cluster.start(lost[0])
        cluster.heal()

    def replace_member(self) -> None:
        """The newcomer has a process of its own until its server next restarts."""
        cluster, before = self.cluster, set(self.cluster.nodes)
        old = random.choice(cluster.named(random.choice(["acceptor", "replica", "batcher"])))
        server = next(server for server in cluster.servers if old in server)
        self.order("member", "replace", old)
        if self.recovers(f"replacing {old}"):
            for name in cluster.nodes.keys() - before:
                server.append(name)
                cluster.kill([name], signal.SIGTERM)
                cluster.uids[name] = cluster.uids[old]
                cluster.start(name)

    def roll(self, binary: str, names: list[str]) -> bool:
        """Restarts the servers of these members as `binary`, one at a time. The other two must serve meanwhile."""
        cluster = self.cluster
        cluster.binaries = [binary]
        for server in (server for server in cluster.servers if set(server) & set(names)):
            self.recorder.note("fault", what="upgrade_one")
            cluster.kill(self.say("upgrade", server), signal.SIGTERM)
            self.must_serve(server)
            cluster.start(server[0])
            if not self.recovers(f"the upgrade of {server}"):
                return False
        return True

    def mix_in(self, binary: str) -> bool:
        """One server is upgraded. From now on, any that restarts may go forward or back."""
        either = [*self.cluster.binaries, binary]
        is_whole = self.roll(binary, self.a_server())
        self.cluster.binaries = either
        return is_whole
