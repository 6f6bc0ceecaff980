"""The machines of a zone that is lost for good are replaced in a new zone, so `member replace --host` must take one.

One machine of three dies, and is replaced with `--zone south`. All the new machine's nodes must be in that zone.
With CONTROL=1 only its replica is replaced, by name.
"""

from harness.case import CONTROL, main, short, within
from harness.cluster import THREE_HOSTS, Hosts
from harness.layouts import on_host

OLD, NEW = THREE_HOSTS[2], "127.0.1.4"


def scenario():
    hosts = [f"{host} {zone}" for host, zone in zip(THREE_HOSTS, ["east", "west", "north"])]
    with Hosts("--lanes", 1, hosts=hosts) as cluster, open(cluster.path("order.log"), "w") as log:
        cluster.start_all()
        lost = on_host(cluster, OLD)
        cluster.kill(*lost)
        replica = next(it for it in lost if it.startswith("replica"))
        what = [replica, "--address", f"{NEW}:7400"] if CONTROL else ["--host", OLD, "--with", NEW]
        order = cluster.spawn("member", "replace", *what, "--zone", "south", stderr=log)

        def zones():
            return {it["zone"] for it in cluster.nodes().values() if it["address"].startswith(f"{NEW}:")}

        within(30, lambda: zones() or order.poll() is not None)
        found = zones()
        return found != {"south"}, f"the new machine's zones are {sorted(found)}: {short(open(log.name).read())}"


main(scenario)
