"""The healer's first choice of a spare acceptor is up, but its disk is bad. A sound spare stands beside it.

DISK=hung (the default) makes the spare's writes wait. DISK=full fills its disk with another program's file. A seated
acceptor then dies. Its seat must pass to the sound spare, or the grid must shrink, within a minute. The cluster must
then serve when a second acceptor's machine reboots. With CONTROL=1 both spares are sound.
"""

import contextlib
import os

from harness.case import CONTROL, main, now, say, within
from harness.disks import hung_disks, own_disk
from harness.layouts import columns, seats, serves, small, troubles, zoned

DISK, WAIT = os.environ.get("DISK", "hung"), int(os.environ.get("WAIT", 60))


def fill(folder):
    with open(f"{folder}/another-programs-file", "wb", buffering=0) as file, contextlib.suppress(OSError):
        for _ in range(4096):
            file.write(bytes(64 << 10))


def scenario():
    with small("--spares", 2, hosts=zoned(4, 4, 4)) as cluster, contextlib.ExitStack() as faults:
        bad = next(it for it in cluster.named("acceptor-spare") if cluster.members[it]["zone"] == "z1")
        own_disk(cluster, bad, 200)
        cluster.start_all()
        cluster.run("mkdir", "/v")
        cluster.fill("/v", 200_000)
        if not CONTROL:
            fill(cluster.folders[bad]) if DISK == "full" else faults.enter_context(hung_disks(cluster, bad))
        column = columns(cluster)[0]
        dead = next(it for it in column if cluster.members[it]["zone"] == "z1")
        cluster.kill(dead)
        began = now()
        is_healed = within(WAIT, lambda: dead not in seats(cluster), pause=0.5)
        took = now() - began
        say(troubles(cluster), columns(cluster), cluster.node(bad).get("waiting"))
        say(*(line for it in cluster.named("leader") for line in cluster.log(it).splitlines(True) if "healing" in line))
        second = next(it for it in column if it != dead)
        cluster.kill(second)
        cluster.start(second)
        is_served = serves(cluster, 30)
        is_misplaced = not CONTROL and bad in seats(cluster)
        return is_misplaced or not (is_healed and is_served), (
            f"{took:.0f} s after its death {dead} {'had lost' if is_healed else 'still had'} its seat"
            f"{', to the spare that cannot vote' if is_misplaced else ''}; after a reboot of "
            f"{second} the cluster {'served' if is_served else 'served nothing for 30 s'}"
        )


main(scenario)
