"""`member replace --host OLD --with NEW` must put the nodes on NEW, also after an attempt with another machine.

A first attempt names a machine that never starts. The command is then given again with a sound machine. If that fails,
the operator removes the first attempt's nodes and revokes their keys, as the commands advise, and gives it once more.

CONTROL=1 leaves out the first attempt.
"""

import subprocess

from harness.case import CONTROL, main, short, within
from harness.machines import Machines
from harness.network import address

FIRST, BROKEN, SOUND = [f"192.0.2.{n}" for n in (1, 2, 3)], "192.0.2.4", "192.0.2.5"


def scenario():
    for host in [*FIRST, BROKEN, SOUND]:
        address("add", host)
    cluster = Machines("--tls", hosts=FIRST)
    cluster.boot_all()

    def replace(new, seconds):
        command = ["member", "replace", "--host", FIRST[2], "--with", new, "--timeout", seconds]
        process = cluster.spawn(*command, stderr=subprocess.PIPE)
        if new == SOUND and within(5, lambda: cluster.nodes_on(new)):
            cluster.boot(new)
        said = process.communicate(timeout=150)[1]
        return process.returncode == 0 and cluster.nodes_on(new), short(said.strip().rpartition("\n")[2])

    if not CONTROL:
        replace(BROKEN, 2)
    is_done, second = replace(SOUND, 15)
    if is_done:
        return False, "the machine was replaced"
    twins = list(cluster.nodes_on(BROKEN))
    cluster.run("member", "remove", *twins)
    for name in twins:
        cluster.run("certs", "revoke", name)
    is_done, third = replace(SOUND, 15)
    return (
        True,
        f"the second attempt said `{second}`; after the clean-up it {'worked' if is_done else f'said `{third}`'}",
    )


main(scenario)
