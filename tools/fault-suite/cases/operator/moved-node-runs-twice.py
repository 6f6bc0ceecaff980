"""A node that `member move` has given to another machine must not go on running on its old one.

Three machines run `gridlog host --interface IP`. Two acceptors are moved to two new machines, one after the other, and
`health` must find all well after each. The old machines keep their service, since they have other nodes. The third
machine is then stopped, which the cluster must survive. It must take a write within 20 s.

CONTROL=1 leaves out --interface. The old machines then cannot listen at the moved nodes' addresses.
"""

import time

from harness.case import CONTROL, main, say, shell, short, within
from harness.machines import Machines
from harness.network import address

OLD = [f"192.0.2.{n}" for n in (1, 2, 3)]
NEW = [f"192.0.2.{n}" for n in (4, 5)]


class Site(Machines):
    def host_flags(self, host):
        return [] if CONTROL else ["--interface", host]


def scenario():
    for host in OLD + NEW:
        address("add", host)
    cluster = Site("--tls", hosts=OLD)
    cluster.boot_all()
    cluster.run("mkdir", "/v")
    moved = []
    for old, new in zip(OLD[1:], NEW):
        moved.append(next(name for name in cluster.nodes_on(old) if name.startswith("acceptor")))
        cluster.run("member", "move", moved[-1], "--address", f"{new}:7500")
        cluster.boot(new)
        if not within(30, cluster.is_well):
            return (
                True,
                f"not well 30 s after {moved[-1]} was moved, "
                f"with no fault: {short(cluster.attempt('health').stdout[:220])}",
            )
    time.sleep(5)
    cluster.halt(OLD[0])
    time.sleep(5)
    serves = within(20, lambda: cluster.makes("create", "/v/f"))
    say(cluster.attempt("health").stdout)
    processes = [shell("ps", "-eo", "args").count(f"node --name {name} ") for name in moved]
    outcome = "took a write" if serves else "took no write in 20 s"
    return (
        not serves,
        f"{' and '.join(moved)} have {processes} processes; with one machine stopped the cluster {outcome}",
    )


main(scenario)
