"""Three large servers, each of whose members share one process."""

import contextlib
import ctypes
import fcntl
import os
import signal
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .case import need, shell, wait_for
from .cluster import Hosts
from .layouts import on_host, zoned

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_JOURNAL = 0x8004587D, 2
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, ANY_THREAD = 17, 0x4206, 0x4207, 0x40000000


class Servers(Hosts):
    """Each has an acceptor, a replica and a batcher. A fault of any of them is one of its process."""

    def __init__(self, *layout: Any, tls: bool = True, **settings: Any) -> None:
        flags = ["--servers", 3, "--cores", 4, "--lanes", 1, *["--tls"] * tls, *layout]
        super().__init__(*flags, hosts=zoned(1, 1, 1), settings={"memory_limit_mib": 1024, **settings})
        self.servers: list[str] = [self.host[name] for name in self.named("acceptor-0")]

    def member(self, host: str, prefix: str) -> str:
        return next(name for name in on_host(self, host) if name.startswith(prefix))

    def pid(self, host: str) -> int:
        return int(self.running[host].pid)

    def start_server(self, host: str, after_reboot: bool = False) -> None:
        names = sorted(on_host(self, host))
        for name in names if after_reboot else []:
            self.forget_resume_record(name)
        with open(f"{self.dir}/{host}.log", "a") as log:
            flags = ["--name", ",".join(names), "--data", f"{self.dir}/{host}"]
            self.running[host] = self.spawn("node", *flags, stdout=log, stderr=log)

    def start_servers(self) -> None:
        for name in self.named("acceptor"):
            self.run("format", "--name", name, "--data", self.folders[name])
        for host in self.servers:
            self.start_server(host)
        wait_for(60, self.is_well, "the cluster did not start")

    def give_own_disks(self, mib: int) -> None:
        for folder in (f"{self.dir}/{host}" for host in self.servers):
            with open(f"{folder}.img", "w") as image:
                image.truncate(mib << 20)
            shell("mkfs.ext4", "-q", image.name)
            self.mount(folder, "-o", "loop", image.name)

    def cut_power(self, *hosts: str) -> None:
        """Ends these servers, and takes from their own disks all that was not synced."""
        self.send_signal(signal.SIGSTOP, *hosts)
        for host in hosts:
            folder = os.open(f"{self.dir}/{host}", os.O_RDONLY)
            fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_THE_JOURNAL))
            os.close(folder)
        self.kill(*hosts)
        for path in (f"{self.dir}/{host}" for host in hosts):
            wait_for(20, lambda: subprocess.run(["umount", path]).returncode == 0, "a disk stays in use")  # noqa: B023
            shell("mount", "-o", "loop", f"{path}.img", path)

    @contextlib.contextmanager
    def frozen_member(self, host: str, name: str) -> Iterator[None]:
        """Holds the thread of one member, which must not be its process's first, while the others run on."""
        threads = Path(f"/proc/{self.pid(host)}/task").iterdir()
        thread = int(next(it.name for it in threads if (it / "comm").read_text().strip() == name))
        ptrace = ctypes.CDLL(None).ptrace
        need(ptrace(PTRACE_SEIZE, thread, None, None) == 0, "cannot trace the thread")
        need(ptrace(PTRACE_INTERRUPT, thread, None, None) == 0, "cannot stop the thread")
        os.waitpid(thread, ANY_THREAD)
        yield
        # A thread whose process has exited cannot be let go, and must be reaped.
        if ptrace(PTRACE_DETACH, thread, None, None) != 0:
            os.waitpid(thread, ANY_THREAD)
