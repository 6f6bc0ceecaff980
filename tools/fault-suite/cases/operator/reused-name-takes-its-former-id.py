"""A node that starts with an empty folder must catch up, also if its name was once that of a first member.

A first replica is removed, and added again under its name. Later its machine gets a new disk, and after an outage
it starts before the other machines.

CONTROL=1 adds the replica under a new name.
"""

import shutil
import time

from harness.case import CONTROL, main, short, wait_for, within
from harness.cluster import THREE_HOSTS, Hosts

OLD = "replica-0-0"
NEW = "replica-new" if CONTROL else OLD


def scenario():
    with Hosts("--lanes", 1, in_memory=True) as cluster:

        def boot(host, *flags):
            return cluster.spawn("host", "--host", host, "--data", f"{cluster.dir}/{host}", *flags)

        machines, home = [boot(host, "--format") for host in THREE_HOSTS], cluster.host[OLD]
        wait_for(30, cluster.is_well, "the cluster did not start")
        cluster.run("member", "remove", OLD, "--force")
        time.sleep(2)
        shutil.rmtree(cluster.folders[OLD])
        cluster.run("member", "add", "replica", "--name", NEW, "--address", cluster.members[OLD]["address"])
        wait_for(30, cluster.is_well, "the new replica does not serve")
        for machine in machines:
            machine.terminate()
            machine.wait()
        shutil.rmtree(f"{cluster.dir}/{home}")
        boot(home)
        time.sleep(3)
        for host in set(THREE_HOSTS) - {home}:
            boot(host)
        is_well = bool(within(20, cluster.is_well))
        log = open(f"{cluster.dir}/{home}/{NEW}.log").read()
    return not is_well, f"all is well: {is_well}; {NEW} started {log.count(' started ')} times: {short(log)}"


main(scenario)
