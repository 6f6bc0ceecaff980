"""`restore --data` must work on a machine whose replica has a disk of its own, as `gridlog host` does.

Each of three machines has a file system mounted at DATA/NAME for its replica. A backup is restored onto them as
docs/backup.md says. If that fails, it is tried once more. The cluster must then serve its file.

CONTROL=1 mounts the disk at the acceptor's folder.
"""

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import SMALL, THREE_HOSTS, Launched
from harness.machines import Machines
from harness.programs import site


def scenario():
    backup = site.path("backups", "monday")
    with Launched(*SMALL, "--lanes", 1) as cluster:
        cluster.run("mkdir", "/v")
        cluster.run("create", "/v/f")
        cluster.run("backup", "--to", backup)

    with Machines("--restore", backup, "--generation", "1", hosts=THREE_HOSTS) as cluster:
        for name in cluster.named("acceptor" if CONTROL else "replica"):
            cluster.mount(cluster.folders[name], "-t", "tmpfs", "-o", "size=256m,mode=700", "tmpfs")
        for host in THREE_HOSTS:
            command = ["restore", "--from", backup, "--host", host, "--data", f"{cluster.dir}/{host}"]
            is_done, said = cluster.outcome(*command)
            if not is_done:
                for name in cluster.members:
                    cluster.empty(name)
                return (
                    True,
                    f"the restore said `{short(said)}`; again, "
                    f"with empty folders: `{short(cluster.outcome(*command)[1])}`",
                )
            cluster.boot(host)
        wait_for(60, cluster.is_well, "the restored cluster did not start")
        need(cluster.once("stat", path="/v/f")["ok"], "the file is missing")
        return False, "the cluster was restored"


main(scenario)
