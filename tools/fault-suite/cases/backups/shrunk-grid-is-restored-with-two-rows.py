"""A backup that is taken while a zone is down must restore as the cluster's full layout.

A cluster in three zones loses one, and the healer shrinks its grid from three rows to two. A backup is taken, as any
operator would then, and restored with `gridlog init --restore` onto three sound zones. The new grid must have three
rows. The new cluster is then started, and must go on taking writes when one of its zones is stopped.

CONTROL=1 takes the backup before the zone is lost.
"""

from harness.case import CONTROL, main, need, say, wait_for, within
from harness.cluster import Hosts
from harness.programs import site


def machines(network):
    return {f"127.0.{network}.{n}": f"z{(n - 1) % 3}" for n in range(1, 7)}


def scenario():
    old, new, backup = machines(1), machines(2), site.path("backups", "monday")
    with Hosts("--lanes", "1", hosts=[f"{host} {zone}" for host, zone in old.items()]) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/v")
        if not CONTROL:
            cluster.kill(*(name for name, host in cluster.host.items() if old[host] == "z2"))
            wait_for(60, lambda: "shrunk" in cluster.attempt("health").stdout, "the grid did not shrink")
        cluster.run("backup", "--to", backup)

    restore = ["--restore", backup, "--generation", "1"]
    with Hosts("--lanes", "1", *restore, hosts=[f"{host} {zone}" for host, zone in new.items()]) as cluster:
        for host in new:
            cluster.run("restore", "--from", backup, "--host", host, "--data", f"{cluster.dir}/{host}")
        cluster.start(*cluster.members)
        wait_for(60, cluster.is_whole, "the restored cluster did not start")
        need(cluster.makes("create", "/v/before"), "the restored cluster takes no write")
        cluster.show()
        say(cluster.attempt("health").stdout, cluster.attempt("healing").stdout)
        acceptors = cluster.named("acceptor")
        seats = {zone: [it for it in acceptors if new[cluster.host[it]] == zone] for zone in ("z0", "z1", "z2")}
        zone = max(seats, key=lambda it: len(seats[it]))
        well = "well" if cluster.is_well() else "not well"
        cluster.kill(*(name for name, host in cluster.host.items() if new[host] == zone))
        serves = within(40, lambda: cluster.makes("create", "/v/after"))
        return len(acceptors) != 6 or not serves, (
            f"the original had 6 acceptors, and the restored cluster has {len(acceptors)}; `health` found it {well}; "
            f"without zone {zone} it {'took a write' if serves else 'took no write in 40 s'}"
        )


main(scenario)
