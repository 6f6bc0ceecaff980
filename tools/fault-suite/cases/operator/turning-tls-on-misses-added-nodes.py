"""security.md: "For a cluster that already exists, add `[tls]` … run `gridlog certs` and restart all nodes together."

One of three machines has been replaced earlier. The case follows those steps, and demands that all is well afterwards.
In the control no machine has been replaced.
"""

import time

from harness.case import CONTROL, main, need, say, wait_for, within
from harness.cluster import Hosts

HOSTS, NEW = [f"127.0.{zone}.1" for zone in (1, 2, 3)], "127.0.3.2"


def scenario():
    with Hosts("--lanes", "1", hosts=[f"{host} z{n}" for n, host in enumerate(HOSTS)]) as cluster:

        def boot(host, *flags):
            return cluster.spawn("host", "--host", host, "--data", f"{cluster.dir}/{host}", *flags)

        machines = {host: boot(host, "--format") for host in HOSTS}
        wait_for(60, cluster.is_well, "the cluster did not start")
        cluster.run("mkdir", "/acme")
        if not CONTROL:
            command = cluster.spawn("member", "replace", "--host", HOSTS[2], "--with", NEW)
            time.sleep(3)
            machines[NEW] = boot(NEW)
            need(command.wait(60) == 0, "the machine was not replaced")
            machines.pop(HOSTS[2]).terminate()
            wait_for(30, cluster.is_well, "the cluster is not well")
        with open(cluster.config, "a") as file:
            file.write('\n[tls]\ndir = "certs"\n')
        say(cluster.run("certs"))
        for machine in machines.values():
            machine.terminate()
        for machine in machines.values():
            machine.wait()
        for host in machines:
            boot(host)
        is_well = within(30, cluster.is_well, pause=1)
        serves = cluster.makes("create", "/acme/file")
        return (
            not is_well,
            f"`health` names {cluster.health()[1]}, and the cluster {'serves' if serves else 'takes no write'}",
        )


main(scenario)
