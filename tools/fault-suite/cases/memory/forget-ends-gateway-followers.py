"""100 Python followers wait, with no position, for streams that have never existed. An operator runs `stream forget`.

No follower is cut off, and the last delete came 3 s before. docs/streams.md: such a follower "goes on waiting".
It demands that all still wait. CONTROL=1 leaves out `forget`.
"""

import threading
import time

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog
from harness.wire import partition_of

FOLLOWERS = 100


def pairs():
    """Pairs of names that share a partition."""
    seen = {}
    for name in (f"jobs/{n}" for n in range(10**6)):
        if (other := seen.setdefault(partition_of(name), name)) != name:
            yield other, name


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        client, errors = gridlog.Client([cluster.gateway()[0]]), []

        def follow(name):
            try:
                next(client.stream(name).follow())
            except Exception as error:
                errors.append(error)

        names = [pair for pair, _ in zip(pairs(), range(FOLLOWERS))]
        for old, _ in names:
            client.stream(old).append([b"a"])
            client.stream(old).delete()
        for _, new in names:
            threading.Thread(target=follow, args=[new], daemon=True).start()
            time.sleep(0.004)
        time.sleep(3)
        if not CONTROL:
            cluster.run("stream", "forget", "jobs")
        time.sleep(2)
        return bool(errors), f"{len(errors)} of {FOLLOWERS} followers ended: {errors[:1]}"


main(scenario)
