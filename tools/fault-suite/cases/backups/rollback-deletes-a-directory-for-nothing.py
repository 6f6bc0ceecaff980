"""A rollback deletes a newer directory that has an old file's name, though the old file then cannot return.

The manual says that a newer entry with an old entry's name "stays unless that one returns with its old data".
Here the old file is larger than the room under its directory's quota.

CONTROL=1 makes the newer entry a file, which stays.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site

NAME = "/acme/home/data"


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.run("mkdir", "-p", "/acme/home")
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        tenant = cluster.client()
        tenant.must("quota_set", path="/acme/home", bytes=100)
        tenant.must("create", path=NAME, size=100)
        cluster.run("backup", "--to", yesterday := site.path("yesterday"))
        tenant.must("delete", path=NAME)
        CONTROL or tenant.must("mkdir", path=NAME)
        tenant.must("create", path=NAME if CONTROL else f"{NAME}/part", size=10)
        tenant.must("quota_set", path="/acme/home", bytes=50)
        done = cluster.attempt("rollback", "/acme/home", "--from", yesterday)
        return not tenant("stat", path=NAME)["ok"], f"{done.stderr}; {cluster.run('find', '/acme')}"


main(scenario)
