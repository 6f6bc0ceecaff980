"""`gridlog stream read` "stops where the stream ended when it began", also in a restored stream.

A record is appended while the command prints its first page. That record must not be printed.

CONTROL=1 leaves out the restore.
"""

import subprocess

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site


def scenario():
    backup = site.path("backups", "last")
    with Launched(*ONE_OF_EACH, "--machine", "stream", name="original") as cluster:
        cluster.run("stream", "append", "orders", input="old\n" * 50000)
        cluster.run("backup", "--to", backup)
    site.restore(backup, "restored")
    with Launched(name="original" if CONTROL else "restored") as cluster:
        cluster.run("stream", "append", "orders", input="before\n")
        reader = cluster.spawn("stream", "read", "orders", stdout=subprocess.PIPE)
        reader.stdout.readline()
        cluster.run("stream", "append", "orders", input="after\n")
        last = reader.stdout.read().split()[-1]
        return last != "before", f"the last record printed was appended {last} the read began"


main(scenario)
