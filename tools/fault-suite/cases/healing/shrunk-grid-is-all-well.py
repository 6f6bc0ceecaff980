"""Planned work on the three machines of deploying.md, one at a time, each time waiting until `health` says that all
is well.

The first is stopped, and the grid shrinks. The work takes long, so the operator turns healing off, as healing.md
advises. The machine returns. The case demands that once all is well, the cluster serves without the second machine.
The control leaves healing on. With VARIANT=replace, healing stays on, and the first machine is replaced with `member
replace --host`.
"""

import os
import time

from harness.case import CONTROL, main, need, say, wait_for, within
from harness.cluster import Hosts

HOSTS, NEW = [f"127.0.{zone}.1" for zone in (1, 2, 3)], "127.0.1.2"
REPLACES = os.environ.get("VARIANT") == "replace"


def scenario():
    with Hosts("--lanes", "1", hosts=[f"{host} z{n}" for n, host in enumerate(HOSTS)]) as cluster:

        def boot(host, *flags):
            return cluster.spawn("host", "--host", host, "--data", f"{cluster.dir}/{host}", *flags)

        def halt(host):
            machines[host].terminate()
            machines[host].wait()

        def rows():
            return len(cluster.status()["grid"]["columns"][0])

        machines = {host: boot(host, "--format") for host in HOSTS}
        wait_for(60, cluster.is_well, "the cluster did not start")
        cluster.run("mkdir", "/acme")
        halt(HOSTS[0])
        wait_for(30, lambda: rows() == 2, "the grid did not shrink")
        if REPLACES:
            command = cluster.spawn("member", "replace", "--host", HOSTS[0], "--with", NEW)
            time.sleep(3)
            boot(NEW)
            need(command.wait(60) == 0, "the machine was not replaced")
            time.sleep(5 if CONTROL else 0)
        else:
            if not CONTROL:
                say(cluster.attempt("healing", "off"))
            boot(HOSTS[0])
            time.sleep(15)
        if not within(30, cluster.is_well):
            return False, f"`health` names {cluster.health()[1]}"
        had = rows()
        halt(HOSTS[1])
        serves = within(20, lambda: cluster.makes("create", "/acme/file"))
        return (
            not serves,
            f"all was well with {had} rows, and without one machine the "
            f"cluster {'served' if serves else 'took no write in 20 s'}",
        )


main(scenario)
