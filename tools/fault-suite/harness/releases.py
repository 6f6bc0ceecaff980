"""A cluster whose nodes run two releases: the last one, which tools/old-releases builds, and this one.

With NEXT=1 they are this one and the stand-in for the next, which tools/next-release builds. Releases before the last
cannot run beside this one, so a `Stopped` cluster gets it on all its nodes at once.
"""

import os
import subprocess
import threading
from pathlib import Path
from typing import Any

from .case import need, say, short, wait_for
from .cluster import THREE_HOSTS, Hosts
from .programs import PROGRAM

LAST = os.path.abspath(os.environ.get("GRIDLOG_LAST", "target/old-releases/format-6"))
FORMAT_3, FORMAT_4, FORMAT_5 = (os.path.abspath(f"target/old-releases/format-{it}") for it in (3, 4, 5))
NEXT = os.path.abspath(os.environ.get("GRIDLOG_NEXT", "target/next-release/gridlog"))
IS_TO_NEXT = os.environ.get("NEXT") == "1"
OLD, NEW, NEW_FORMAT = (PROGRAM, NEXT, 8) if IS_TO_NEXT else (LAST, PROGRAM, 7)
# The stand-in adds this to the version that `set_attr` gives.
NEW_VERSIONS = 1 << 52


class Releases(Hosts):
    """Hosts with TLS. Clients and commands are of the old release unless told otherwise."""

    program = OLD

    def __init__(self, flags: str = "--shards 2", hosts: list[str] = THREE_HOSTS) -> None:
        need(os.path.exists(self.program), "run tools/old-releases/build first")
        need(os.path.exists(NEW), "run tools/next-release/build.py first")
        layout = f"--tls --lanes 1 {flags}".split()
        super().__init__(*layout, hosts=hosts, settings={"journal_floor_kib": 256, "memory_limit_mib": 1024})
        self.installed: dict[str, str] = dict.fromkeys(self.members, self.program)

    def spawn(self, *args: Any, program: str | None = None, env: Any = None, **more: Any) -> Any:
        return super().spawn(*args, program=self.installed[args[2]] if args[0] == "node" else program, env=env, **more)

    def install(self, program: str, *names: str) -> None:
        """Stops these nodes as systemd would, and starts them with this program."""
        self.stop(*names)
        self.installed |= dict.fromkeys(names, program)
        self.start(*names, after_reboot=False)

    def roll(self, program: str) -> None:
        """Follows docs/upgrading.md: one host at a time."""
        for host in sorted(set(self.host.values())):
            say(f"{host} gets the {'new' if program == NEW else 'old'} release")
            self.install(program, *(name for name in self.members if self.host[name] == host))
            self.wait_until_well()

    def wait_until_well(self) -> None:
        wait_for(90, self.is_well, "the cluster did not recover")

    def begin(self, program: str, *args: str) -> Any:
        return self.spawn(*args, program=program, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def give(self, program: str, *args: str) -> tuple[bool, str]:
        """Returns whether a command of this program succeeded, and what it said."""
        process = self.begin(program, *args)
        said = " ".join(process.communicate(timeout=170)[0].split())
        say(*args, "said:", short(said))
        return process.returncode == 0, said

    def is_upgraded(self, client: "Steady") -> bool:
        """Whether the new format is in force, and with the stand-in, whether the client has seen its results."""
        return self.status()["format"] == NEW_FORMAT and (not IS_TO_NEXT or client.versions[-1] >= NEW_VERSIONS)

    def files(self, name: str) -> dict[Path, bytes]:
        """All that a node's folder holds. A running node may delete a file meanwhile."""
        found = {}
        for path in Path(self.folders[name]).rglob("*"):
            try:
                found[path] = path.read_bytes()
            except (FileNotFoundError, IsADirectoryError):
                continue
        return found

    def holders(self, mark: bytes, role: str) -> list[str]:
        return [name for name in self.named(role) if any(mark in file for file in self.files(name).values())]


class Stopped(Releases):
    """Hosts of release 0.2.0, whose format this release opens but does not serve."""

    program = FORMAT_4

    def restart_with(self, program: str) -> None:
        """Follows docs/upgrading.md: every node is stopped first. Clients and commands get the program too."""
        self.program = program
        self.install(program, *self.members)
        self.wait_until_well()
        need(program != NEW or self.status()["format"] == 6, "the old folders were not raised to format 6")


class Steady(threading.Thread):
    """A client of the old release that makes, changes and moves files, and stops at its first failure.

    `call(op, **fields)` answers as `gridlog pipe` does.
    """

    def __init__(self, call: Any, name: str) -> None:
        super().__init__(daemon=True)
        self.call, self.volumes, self.stopping = call, [f"/{name}-a", f"/{name}-b"], threading.Event()
        self.ids: list[int] = []
        self.versions: list[int] = []
        self.failure: str | None = None
        for volume in self.volumes:
            self.must("mkdir", path=volume)
        self.start()

    def must(self, op: str, **fields: Any) -> Any:
        answer = self.call(op, **fields)
        return need(answer["ok"] and answer, f"{op} {fields} gave {answer}")

    def run(self) -> None:
        try:
            while not self.stopping.wait(0.005):
                here, there = (f"{volume}/{len(self.ids)}" for volume in self.volumes)
                made = self.must("create", path=here)["id"]
                self.versions.append(self.must("set_attr", path=here, size=len(self.ids), if_version=made)["version"])
                self.must("rename", **{"from": here, "to": there})
                self.ids.append(made)
                self.check(len(self.ids) - 1)
        except Exception as error:
            self.failure = str(error)

    def check(self, number: int) -> None:
        found = self.must("stat", path=f"{self.volumes[1]}/{number}")
        need((found["id"], found["size"]) == (self.ids[number], number), f"file {number} is {found}")

    def go_on(self) -> None:
        """Waits for some more of its work."""
        goal = len(self.ids) + 10
        wait_for(90, lambda: len(self.ids) >= goal or self.failure, "a client gets no answers")

    def finish(self) -> str | None:
        """Stops, reads every file back, and returns the failure if there was one."""
        self.stopping.set()
        self.join()
        for number in range(0 if self.failure else len(self.ids)):
            self.check(number)
        return self.failure
