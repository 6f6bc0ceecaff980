"""A writer gives `stream append` a first line of one byte, in two writes, and waits for its position. CONTROL=1 has
two bytes.
"""

import select
import subprocess
import time

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        append = cluster.spawn("stream", "append", "orders", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for part in "12" if CONTROL else "1", "\n":
            print(part, end="", file=append.stdin, flush=True)
            time.sleep(1)
        is_answered = select.select([append.stdout], [], [], 10)[0]
        return not is_answered, f"{'a' if is_answered else 'no'} position came in 10 s"


main(scenario)
