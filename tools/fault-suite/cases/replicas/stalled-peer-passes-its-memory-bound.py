"""A replica from whose journal a peer is catching up must stay within its stated memory, however
its threads are scheduled.

The case stops single threads, as a machine that is short of processor time does. The source's
journal stands still while the peer goes on asking, and then the rest of the source does while the
answers are read. The threads that give free memory back never run. CONTROL=1 stops no thread.
"""

import ctypes
import glob
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, exceeds, main, need, need_luck
from harness.cluster import SMALL, NodeByNode
from harness.programs import peak_mib, resident_mib

LIMIT_MIB, WRITERS = 64, 32
STATED_MIB = LIMIT_MIB + 128
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, ANY_THREAD = 17, 0x4206, 0x4207, 0x40000000
ALLOCATOR, JOURNAL = ("heap", "small-heap"), ("journal",)
ptrace = ctypes.CDLL(None).ptrace


def stop_threads(cluster, names, is_wanted):
    """Stops the threads of these nodes whose names are wanted, and returns them."""
    tasks = [task for name in names for task in glob.glob(f"/proc/{cluster.running[name].pid}/task/*")]
    threads = [int(os.path.basename(task)) for task in tasks if is_wanted(open(f"{task}/comm").read().strip())]
    need(threads, "the replicas have no such threads")
    for thread in [] if CONTROL else threads:
        need(ptrace(PTRACE_SEIZE, thread, 0, 0) == ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0, "ptrace is refused")
        os.waitpid(thread, ANY_THREAD)
    return threads


def resume(threads):
    for thread in threads:
        ptrace(PTRACE_DETACH, thread, 0, 0)


def fill(cluster, writer):
    """Imports long, scattered names until some are refused."""
    for _ in range(100):
        names = (os.urandom(8).hex().ljust(240, "-") for _ in range(4000))
        if not cluster.load((f"/v/d{writer}/{name}" for name in names), must=False):
            return


def scenario():
    with NodeByNode(*SMALL, "--lanes", "2", memory_limit_mib=LIMIT_MIB, trim_slack_s=1) as cluster:
        cluster.start_all()
        cluster.run("split", "--pause")
        late, *sources = cluster.named("replica")
        time.sleep(2)  # For its peers to hear from where to keep their journals.
        empty_mib = resident_mib(cluster.running[late].pid)
        cluster.kill(late)
        allocators = stop_threads(cluster, sources, lambda name: name in ALLOCATOR)
        try:
            with ThreadPoolExecutor(WRITERS) as writers:
                list(writers.map(lambda writer: fill(cluster, writer), range(WRITERS)))
            time.sleep(4)  # For the log to be trimmed.

            process, deadline = cluster.start(late), time.monotonic() + 60
            while (resident_mib(process.pid) or 0) < empty_mib + 8 and time.monotonic() < deadline:
                time.sleep(0.001)
            journals = stop_threads(cluster, sources, lambda name: name in JOURNAL)
            time.sleep(1.2)
            cluster.send_signal(signal.SIGSTOP, late)
            others = stop_threads(cluster, sources, lambda name: name not in ALLOCATOR + JOURNAL)
            for threads in journals, others:
                resume(threads)
                time.sleep(0.5)
            cluster.send_signal(signal.SIGCONT, late)
            need(cluster.serve(late, *sources, seconds=120), "the replicas do not serve")
        finally:
            resume(allocators)
        need_luck(cluster.node(late)["counts"]["slots_recited"], "the replica read no peer's journal")
        peak = max(need(peak_mib(cluster.running[name].pid), f"{name} died") for name in sources)
        return exceeds(peak, STATED_MIB), f"a source took {peak} MiB, against a stated {STATED_MIB}"


main(scenario)
