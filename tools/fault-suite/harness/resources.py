"""A view of each process's resources, and a way to starve one."""

import os
import subprocess
from typing import Any

from .programs import resident_mib


def usage(cluster: Any, name: str) -> tuple[int, int, int, int] | None:
    """A node's resident MiB, open files, threads and MiB on disk."""
    if name not in cluster.running:
        return None
    pid = cluster.running[name].pid
    try:
        files, threads = len(os.listdir(f"/proc/{pid}/fd")), len(os.listdir(f"/proc/{pid}/task"))
    except OSError:
        return None
    disk = subprocess.run(["du", "-sm", cluster.folders[name]], capture_output=True, text=True).stdout.split()
    return resident_mib(pid), files, threads, int(disk[0]) if disk else 0


def usages(cluster: Any, names: list[str] | None = None) -> str:
    found = ((name, usage(cluster, name)) for name in names or list(cluster.running))
    return " ".join(f"{name}={'/'.join(map(str, it)) if it else 'gone'}" for name, it in found)


def starve(process: Any, niceness: int) -> subprocess.Popen[bytes]:
    """Puts a process on one core, at a low priority, beside a program that never sleeps. Returns that program."""
    core = {max(os.sched_getaffinity(0))}
    hog = subprocess.Popen(["sh", "-c", "while :; do :; done"])
    os.sched_setaffinity(hog.pid, core)
    for thread in map(int, os.listdir(f"/proc/{process.pid}/task")):
        os.sched_setaffinity(thread, core)
        os.setpriority(os.PRIO_PROCESS, thread, max(niceness, os.getpriority(os.PRIO_PROCESS, thread)))
    return hog


def states(cluster: Any, *names: str) -> str:
    """What `gridlog status` says of these nodes."""
    rows = [line.split() for line in cluster.attempt("status").stdout.splitlines()]
    return " | ".join(" ".join([row[0], *row[6:]]) for row in rows if row and row[0] in names)
