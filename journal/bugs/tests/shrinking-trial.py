"""Whether three plain hosts serve after two faults in a row, with HEALING=on or off. FAULTS names the pair."""

import os
import time

from harness import network
from harness.case import main, wait_for
from harness.cluster import THREE_HOSTS
from harness.layouts import on_host, seats, serves, small

HEALING = os.environ["HEALING"]
FIRST, SECOND = os.environ["FAULTS"].split(",")


def scenario():
    with small("--leaders", 3, "--proxies", 3, "--batchers", 3, hosts=THREE_HOSTS) as cluster:

        def cut_off(host):
            network.firewall(*network.between([host], [it for it in [*THREE_HOSTS, "127.0.0.1"] if it != host]))

        a, b = (on_host(cluster, host) for host in THREE_HOSTS[:2])
        cluster.start_all()
        if HEALING == "on":
            cluster.run("healing", "on", "--absence", 2)
        time.sleep(2)
        cut_off(THREE_HOSTS[0]) if FIRST == "cut" else cluster.kill(*a)
        time.sleep(6)
        wait_for(30, lambda: len(seats(cluster)) == (2 if HEALING == "on" else 3), "the grid has another shape")
        cut_off(THREE_HOSTS[1]) if SECOND == "cut" else cluster.kill(*b)
        if SECOND == "reboot":
            cluster.start(*b)
        if FIRST == "cut" and SECOND != "cut":
            network.heal()
        if FIRST == "reboot":
            cluster.start(*a)
        return False, "served" if serves(cluster, 15) else "waited"


main(scenario)
