"""A follower waits, with no position, for a stream that has never existed. An operator runs `stream forget`.

The follower must get the stream's first record. CONTROL=1 leaves out `forget`.
"""

import subprocess
import time

from harness.case import CONTROL, main, need, short
from harness.cluster import ONE_OF_EACH, Launched
from harness.wire import partition_of

OLD = "jobs/0"
NEW = next(name for n in range(1, 10**7) if partition_of(name := f"jobs/{n}") == partition_of(OLD))


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        cluster.run("stream", "append", OLD, input="a\nb\nc\n")
        cluster.run("stream", "delete", OLD)
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        follower = cluster.spawn("stream", "read", NEW, "--follow", "--count", 1, **pipes)
        time.sleep(2)
        need(follower.poll() is None, "the follower did not wait")
        if not CONTROL:
            cluster.run("stream", "forget", "jobs")
        position = cluster.run("stream", "append", NEW, input="first\n").strip()
        said = follower.communicate(timeout=20)[0]
        return follower.returncode != 0, f"the first record got position {position}; the follower said: {short(said)}"


main(scenario)
