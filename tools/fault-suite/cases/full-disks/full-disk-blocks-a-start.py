"""Another program has filled the disk of one acceptor when the upgrade is finished. The node must go on running.

CONTROL=1 leaves the disk with room.
"""

import contextlib

from harness.case import CONTROL, main, need, short, within
from harness.releases import NEW, Releases


def scenario():
    with Releases("") as cluster:
        name = cluster.named("acceptor")[0]
        cluster.small_disk(cluster.folders[name], 256)
        cluster.start_all()
        cluster.roll(NEW)
        with open(f"{cluster.folders[name]}/another-programs-file", "wb", buffering=0) as file:
            with contextlib.suppress(OSError):
                while not CONTROL:
                    file.write(bytes(4096))
        need(cluster.give(NEW, "upgrade", "finish")[0], "the upgrade was refused")
        has_exited = within(5, lambda: not cluster.is_running(name))
        return bool(has_exited), f"{name} {f'exited: {short(cluster.last_words(name))}' if has_exited else 'runs'}"


main(scenario)
