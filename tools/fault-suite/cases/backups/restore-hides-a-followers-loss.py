"""A stream is made after a backup, and a follower reads three records. The backup is restored.

The follower has read records that are lost, so it must get `beyond_end` (docs/streams.md, "After a restore").
In the control the stream has one record before the backup.
"""

from harness.case import CONTROL, main, short
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        if CONTROL:
            cluster.run("stream", "append", "orders", input="first\n")
        cluster.run("backup", "--to", site.path("backup"))
        last = int(cluster.run("stream", "append", "orders", input="a\nb\nc\n").split()[-1])
    site.restore(site.path("backup"), "restored")
    with Launched(name="restored") as cluster:
        said = cluster.attempt("stream", "read", "orders", "--follow", "--from", last + 1, seconds=10).stderr
    return "beyond_end" not in said, f"the follower was told: {short(said)}"


main(scenario)
