"""Through a gateway 400 ms away, a Python client makes calls that are too large for a shared stream.

An import or an append of 240,000 bytes must take under two round trips more than a small one.
With CONTROL=1 they are small.
"""

from harness.case import CONTROL, exceeds, main, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog, namespace_pb2
from harness.relay import distant

ROUND_TRIP_S = 0.4
LARGE = 1 if CONTROL else 60


def seconds(call, *arguments):
    """The least of three, since a busy machine only ever adds to it."""

    def once(attempt):
        began = now()
        call(attempt, *arguments)
        return now() - began

    return min(map(once, range(3)))


def scenario():
    extra = {}
    with Launched(*ONE_OF_EACH) as cluster:
        with gridlog.Client([distant(cluster.gateway()[0], 1000 * ROUND_TRIP_S)]) as files:
            files.mkdir("/v")

            def load(attempt, count):
                fields = dict(directory="/v", kind=namespace_pb2.KIND_FILE, data=bytes(4000))
                names = (f"{count}-{attempt}-{n}" for n in range(count))
                files.import_entries("/v", [namespace_pb2.NewEntry(name=name, **fields) for name in names])

            extra["an import"] = seconds(load, LARGE) - seconds(load, 1)
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        with gridlog.Client([distant(cluster.gateway()[0], 1000 * ROUND_TRIP_S)]) as client:
            append = lambda _, count: client.stream("s").append([bytes(4000)] * count)
            extra["an append"] = seconds(append, LARGE) - seconds(append, 1)
    line = ", and ".join(f"{what} took {it / ROUND_TRIP_S:.1f} round trips more" for what, it in extra.items())
    return exceeds(max(extra.values()), 2 * ROUND_TRIP_S), line


main(scenario)
