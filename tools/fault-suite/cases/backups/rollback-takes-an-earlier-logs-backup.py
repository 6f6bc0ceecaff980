"""A rollback must refuse a backup of an earlier log of the same cluster, in which the same IDs named other files.

The cluster loses all its disks and begins a new log, which troubleshooting.md allows. The same script makes its volume
again, so that usually gets the same ID. The tenant writes new files, which the rollback must leave as they are.

CONTROL=1 takes the backup in the new log, so the rollback must go ahead.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.programs import site


def begin_a_log(cluster, word, size):
    cluster.stop(*cluster.members)
    for name in cluster.members:
        cluster.empty(name)
    for name in cluster.named("acceptor"):
        cluster.run("format", "--name", name, "--data", cluster.folders[name])
    cluster.start_all()
    tenant = cluster.client()
    tenant.must("mkdir", path="/acme")
    tenant.must("trash_set", path="/acme", keep_s=172800)
    for number in range(5):
        tenant.must("create", path=f"/acme/{word}-{number}", size=size)
    tenant.process.stdin.close()
    cluster.run("backup", "--to", site.path(word))


def scenario():
    with NodeByNode(*ONE_OF_EACH, in_memory=True) as cluster:
        begin_a_log(cluster, "contract", 1000)
        begin_a_log(cluster, "photo", 7)
        before = cluster.run("ls", "-l", "/acme")
        done = cluster.attempt("rollback", "/acme", "--from", site.path("photo" if CONTROL else "contract"))
        is_right = done.returncode == 0 if CONTROL else done.returncode == 1 and "another log" in done.stderr
        has_changed = cluster.run("ls", "-l", "/acme") != before
        return has_changed or not is_right, f"exit status {done.returncode}: {done.stderr.splitlines()[-1]}"


main(scenario)
