"""A zone is lost and the grid shrinks. The zone returns, but the disk of the acceptor that had the seat hangs.

The zone's spare is sound, so the grid must grow within a minute. With CONTROL=1 no disk hangs.
"""

import contextlib
import signal

from harness.case import CONTROL, main, say, wait_for, within
from harness.disks import hung_disks, own_disk
from harness.layouts import in_zone, seats, small, troubles, zoned


def scenario():
    with small("--spares", 1, hosts=zoned(2, 2, 2)) as cluster, contextlib.ExitStack() as faults:
        zone = in_zone(cluster, "z1")
        former = next(it for it in zone if it.startswith("acceptor-0"))
        own_disk(cluster, former, 200)
        cluster.start_all()
        cluster.send_signal(signal.SIGSTOP, *zone)
        wait_for(30, lambda: len(seats(cluster)) == 2, "the grid did not shrink")
        if not CONTROL:
            faults.enter_context(hung_disks(cluster, former))
        cluster.send_signal(signal.SIGCONT, *zone)
        has_grown = within(60, lambda: len(seats(cluster)) == 3, pause=1)
        say(troubles(cluster))
        return not has_grown, f"the grid {'grew' if has_grown else 'did not grow in 60 s'}, and is {seats(cluster)}"


main(scenario)
