"""Shared by these cases: the rig of ../limits, disks whose speed can be set, and the checks that end every run."""

import collections
import functools
import json
import mmap
import struct
import subprocess
import sys
import tempfile
import threading
import time

from rig import Ledger, Offered, Site, option, servers  # noqa: F401

from harness.case import now, say, short
from harness.disks import shim
from harness.programs import site

# All that a machine's processes write to files goes, 64 KiB at a time, through one disk of a given speed.
PACED_WRITES = r"""
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *disk;  // Bytes a second, when the disk is next free, and the bytes written.
static ssize_t (*real)(int, const void *, size_t, off64_t);
__attribute__((constructor)) static void begin(void) {
    real = dlsym(RTLD_NEXT, "pwrite64");
    disk = mmap(0, 24, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("PACED_DISK"), O_RDWR | O_CLOEXEC), 0);
}
static void pace(long count) {
    long rate = disk[0], was, due, now;
    __sync_fetch_and_add(disk + 2, count);
    if (!rate) return;
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    now = t.tv_sec * 1000000000L + t.tv_nsec;
    do was = disk[1], due = (was > now - 5000000 ? was : now - 5000000) + count * 1000000000L / rate;
    while (!__sync_bool_compare_and_swap(disk + 1, was, due));
    if (due > now) nanosleep(&(struct timespec){(due - now) / 1000000000L, (due - now) % 1000000000L}, 0);
}
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    for (size_t done = 0; done < count; done += 65536) pace(count - done < 65536 ? count - done : 65536);
    return real(fd, bytes, count, at);
}
#ifdef ALSO_APPENDS
ssize_t write(int fd, const void *bytes, size_t count) {
    struct stat it;
    if (!fstat(fd, &it) && S_ISREG(it.st_mode)) pace(count);
    return syscall(SYS_write, fd, bytes, count);
}
#endif
"""


@functools.cache
def library(also_appends):
    return shim("#define ALSO_APPENDS\n" * also_appends + PACED_WRITES)


class Disk:
    """The speed of the disk of a machine that boots with `env`. At first it has no limit."""

    def __init__(self, also_appends=False):
        with tempfile.NamedTemporaryFile(dir=site.root, delete=False) as file:
            file.truncate(24)
            self.shared = mmap.mmap(file.fileno(), 24)
        self.env = {"LD_PRELOAD": library(also_appends), "PACED_DISK": file.name}

    def limit(self, mb_per_second):
        struct.pack_into("q", self.shared, 0, int(mb_per_second * 1e6))

    def written_mb(self):
        return struct.unpack_from("q", self.shared, 16)[0] / 1e6


def waiting(nodes):
    return " | ".join(f"{name}: {'; '.join(it['waiting'])[:90]}" for name, it in nodes.items() if it.get("waiting"))


class ReadBack:
    """Asks for all of a ledger's names at once, and then stands in for the client with which the ledger finishes."""

    def __init__(self, cluster, ledger):
        ledger.going = False
        ledger.join(30)
        paths = [path for *_, old, new in ledger.files.values() for path in (old, new)]
        lines = "".join(json.dumps({"op": "stat", "path": it}) + "\n" for it in paths)
        said = cluster.attempt("pipe", "--in-flight", 256, "--timeout", 30, input=lines, seconds=90).stdout
        self.answers = dict(zip(paths, map(json.loads, said.splitlines())))

    def client(self, **_):
        return lambda _, path: self.answers[path]


def wrong_answers(cluster, ledgers, loads=()):
    """What the ledgers, the loads' own checks and `gridlog verify` found. It is empty if all is well."""
    found = [it for ledger in ledgers for it in ledger.finish(ReadBack(cluster, ledger))]
    found += [f"bench: {it.report['raw']['wrong_examples'][:1]}" for it in loads if it.report["wrong"]]
    done = cluster.attempt("verify", seconds=90)
    say("verify:", done.returncode, short(done.stdout + done.stderr))
    return found + ["verify: the replicas differ"] * (done.returncode != 0 and "differ" in done.stdout + done.stderr)


class Stream:
    """A tenant's `gridlog pipe`, which is sent `line(n)` for n = 0, 1, … at up to `rate` a second.

    `outcomes` has the outcome of each line in order, and `seconds` counts them by the second in which they came.
    """

    def __init__(self, cluster, name, line, rate, began, in_flight=1024, timeout=10):
        streams = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.pipe = cluster.spawn("--as", name, "pipe", "--in-flight", in_flight, "--timeout", timeout, **streams)
        self.line, self.rate, self.began, self.window = line, rate, began, in_flight
        self.going, self.outcomes, self.seconds = True, [], collections.defaultdict(collections.Counter)
        self.threads = [threading.Thread(target=it, daemon=True) for it in (self.write, self.read)]
        for thread in self.threads:
            thread.start()

    def write(self):
        sent, owed, last = 0, 0, now()
        while self.going:
            time.sleep(0.01)
            owed, last = min(owed + (now() - last) * self.rate, 1 + self.rate / 10), now()
            count = max(0, min(int(owed), len(self.outcomes) + 2 * self.window - sent))
            self.pipe.stdin.write("".join(map(self.line, range(sent, sent + count))))
            self.pipe.stdin.flush()
            sent, owed = sent + count, owed - count
        self.pipe.stdin.close()

    def read(self):
        for line in self.pipe.stdout:
            outcome = "ok" if line.startswith('{"ok":true') else sys.intern(line.split('"', 6)[5])
            self.outcomes.append(outcome)
            self.seconds[int(now() - self.began)][outcome] += 1

    def finish(self):
        self.going = False
        for thread in self.threads:
            thread.join(40)


def tally(streams, start, end):
    return sum((it.seconds[second] for it in streams for second in range(start, end)), collections.Counter())
