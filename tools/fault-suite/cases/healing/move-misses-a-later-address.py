"""An acceptor with a seat is moved to an address that a machine with another seat of its column gains afterwards.

No machine has the address at the move, which must need `--force`. With FLOATING=1, a machine outside the cluster has it
until then. CONTROL=1 leaves it on that machine.
"""

import os

from harness.case import CONTROL, main, need, shell, wait_for
from harness.layouts import on_host, small
from harness.network import add_machines
from harness.programs import PROGRAM

HOSTS, LATER = ["10.9.0.1", "10.9.0.2", "10.9.0.3"], "10.9.0.11"


def scenario() -> tuple[bool, str]:
    add_machines([1, 2, 3, 4])
    is_in_use = CONTROL or os.environ.get("FLOATING") == "1"
    if is_in_use:
        shell(*f"ip -n db4 addr add {LATER}/24 dev eth0".split())
    with small(hosts=HOSTS) as cluster:
        for number, host in enumerate(HOSTS, 1):
            service = "host", "--host", host, "--data", cluster.path(host), "--format", "--", "--insecure"
            cluster.spawn("netns", "exec", f"db{number}", PROGRAM, *service, program="ip")
        wait_for(60, cluster.is_well, "the cluster did not start")
        moved = next(it for it in on_host(cluster, HOSTS[2]) if it.startswith("acceptor"))
        is_moved, said = cluster.outcome("member", "move", moved, "--address", f"{LATER}:7500")
        if CONTROL:
            return not is_moved, f"the move to a new machine gave: {said}"
        need(is_moved or "write quorum" in said, said)
        if is_in_use:
            shell(*f"ip -n db4 addr del {LATER}/24 dev eth0".split())
        shell(*f"ip -n db1 addr add {LATER}/24 dev eth0".split())
        return is_moved, f"the move to what is now an address of db1 was {'made' if is_moved else 'refused'}: {said}"


main(scenario)
