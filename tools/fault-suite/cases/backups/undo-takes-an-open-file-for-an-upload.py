"""An undo leaves a newer file in the trash, because it was leased just before the rollback, whose own rename it then
takes for the file's having "left its directory, as an upload does".

Since the backup a tenant has renamed `draft` to `final`, and written `final/report` under a lease. The lease is
released before the rollback, which moves the directory back and deletes the file. The undo must bring the file back.

PLAIN=1 shows the same without an undo: a leased file is deleted after its directory was renamed, and does not return.
CONTROL=1 takes no lease.
"""

import os

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.run("mkdir", "-p", "/acme/draft")
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        tenant, report = cluster.client(), "/acme/final/report"
        cluster.run("backup", "--to", yesterday := site.path("yesterday"))
        cluster.run("mv", "/acme/draft", "/acme/final")
        id = tenant.must("create", path=report)["id"]
        token = CONTROL or tenant.must("lease_acquire", path=report, ttl_ms=60_000)["token"]
        cluster.run("backup", "--to", just_before := site.path("just-before"))
        CONTROL or tenant.must("lease_release", path=report, token=token)
        if os.environ.get("PLAIN") == "1":
            cluster.run("mv", "/acme/final", "/acme/old")
            cluster.run("rm", "/acme/old/report")
        else:
            cluster.run("rollback", "/acme", "--from", yesterday)
        for _ in range(2):
            done = cluster.attempt("rollback", "/acme", "--from", just_before)
        return tenant("stat", path=report).get("id") != id, f"status {done.returncode}: {done.stderr}"


main(scenario)
