"""A process that is forked while its Python client follows a stream is sometimes killed by SIGABRT or SIGSEGV.

One thread follows an idle stream. The main thread forks workers, three at a time, until one dies or for 40 s.
Each appends to another stream and reads it through the inherited client, and exits.

It demands that every worker succeeds: "Threads may share a client. A forked process may go on using it".
The control has no follower.
"""

import collections
import os
import signal
import threading
import time
import traceback

from harness.case import CONTROL, main, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog


def fork_worker(results):
    if child := os.fork():
        return child
    try:
        signal.alarm(30)
        for _ in range(3):
            assert results.append([b"done"]).stop <= results.info().end
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        client, ends = gridlog.Client([cluster.gateway()[0]]), collections.Counter()
        client.stream("jobs").append([b"first"])
        if not CONTROL:
            threading.Thread(target=list, args=[client.stream("jobs").follow()], daemon=True).start()
        time.sleep(0.5)
        end = now() + 40
        while now() < end and ends[0] == ends.total():
            for child in [fork_worker(client.stream("results")) for _ in range(3)]:
                code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
                ends[signal.Signals(-code).name if code < 0 else code] += 1
        failed = {how: count for how, count in ends.items() if how != 0}
        return bool(failed), f"{sum(failed.values())} of {ends.total()} workers died: {failed}"


main(scenario)
