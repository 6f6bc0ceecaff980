"""A script must tell an append that may have happened from one that was refused, without matching English.

The replica is frozen during one write, and another write is refused. It demands that the two differ in their exit
status, or that the first is named `[unknown]`. With CONTROL=1 the same is asked of the file service's `create`.
"""

import signal

from harness.case import CONTROL, main
from harness.cluster import SMALL, NodeByNode


def scenario():
    with NodeByNode(
        *SMALL,
        "--grid",
        "1x1",
        "--replicas",
        1,
        "--lanes",
        1,
        "--shards",
        2,
        *([] if CONTROL else ["--machine", "stream"]),
    ) as cluster:
        cluster.start_all()

        def write(name):
            if CONTROL:
                return cluster.attempt("mkdir", f"/{name}", "--timeout", 2)
            return cluster.attempt("stream", "--timeout", 2, "append", name, "--if-end", 0, input="record\n")

        write("first")
        refused = write("first")
        cluster.send_signal(signal.SIGSTOP, "replica-1-0")
        doubtful = next(it for number in range(20) if "may have happened" in (it := write(f"name-{number}")).stderr)
        return doubtful.returncode == refused.returncode and "[unknown]" not in doubtful.stderr, (
            f"in doubt: {doubtful.returncode}, {doubtful.stderr}; refused: {refused.returncode}, {refused.stderr}"
        )


main(scenario)
