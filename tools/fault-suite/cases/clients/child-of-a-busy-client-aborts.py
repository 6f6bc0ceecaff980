"""A Python process forks workers while its other threads make ordinary calls through the same client.

Eight threads call `stat` on a gateway that is 10 ms away. The main thread forks workers, twelve at a time, until one
dies or 3,000 have run. Each makes a file through the inherited client, and exits.

It demands that every worker succeeds: "Threads may share a client. A forked process may go on using it".
The control has no other threads.
"""

import collections
import os
import signal
import subprocess
import sys
import threading
import traceback

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog

RELAY = "import sys; from harness.relay import distant; print(distant(sys.argv[1], 10), flush=True); sys.stdin.read()"


def fork_worker(files, name):
    if child := os.fork():
        return child
    try:
        signal.alarm(30)
        assert files.create(f"/acme/{name}") == files.stat(f"/acme/{name}").id
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def keep_reading(files):
    while True:
        files.stat("/acme")


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        relay = subprocess.Popen([sys.executable, "-c", RELAY, cluster.gateway()[0]], **pipes)
        files, ends = gridlog.Client([relay.stdout.readline().strip()]), collections.Counter()
        files.mkdir("/acme")
        for _ in range(0 if CONTROL else 8):
            threading.Thread(target=keep_reading, args=[files], daemon=True).start()
        while ends.total() == ends[0] < 3000:
            for child in [fork_worker(files, ends.total() + it) for it in range(12)]:
                code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
                ends[signal.Signals(-code).name if code < 0 else code] += 1
        failed = {how: count for how, count in ends.items() if how != 0}
        return bool(failed), f"{sum(failed.values())} of {ends.total()} workers died: {failed}"


main(scenario)
