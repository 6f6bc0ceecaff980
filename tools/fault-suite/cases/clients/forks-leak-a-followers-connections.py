"""A Python process whose threads follow a busy stream, and which forks, leaks connections to its gateway.

16 threads follow a stream that gets a record every 10 ms. The main thread forks 60 children, which exit at once.
It demands that the gateway then has at most 5 more descriptors than before. The control does not fork.
"""

import gc
import os
import subprocess
import threading
import time

from harness.case import CONTROL, exceeds, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        address, gateway = cluster.gateway()
        client = gridlog.Client([address])
        lines = subprocess.Popen("while echo x; do sleep 0.01; done", shell=True, stdout=subprocess.PIPE)
        cluster.spawn("stream", "append", "jobs", stdin=lines.stdout)
        for _ in range(16):
            threading.Thread(target=list, args=[client.stream("jobs").follow()], daemon=True).start()

        def descriptors():
            gc.collect()
            time.sleep(2)
            return [len(os.listdir(f"/proc/{pid}/fd")) for pid in (gateway.pid, "self")]

        before = descriptors()
        for _ in range(60):
            time.sleep(0.2)
            if not CONTROL:
                os.waitpid(os.fork() or os._exit(0), 0)
        after = descriptors()
        return exceeds(after[0] - before[0], 5), f"the descriptors of gateway and client went from {before} to {after}"


main(scenario)
