"""A rollback hands a finished upload back to the store's collector, if an earlier rollback has had it under a staged
name.

On Monday an upload is under way. It then replaces `photos/a`, and on Tuesday it is replaced by a file that stays open.
A rollback to Tuesday is refused by that lease. The operator then rolls back to Monday. The manual says that a file
which was leased at that moment, and has since left its directory, is not moved back, since a store deletes it there.

CONTROL=1 leaves out the rollback to Tuesday.
"""

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site

UPLOAD, PHOTO = "/acme/uploads/1", "/acme/photos/a"


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        for path in ("/acme/uploads", "/acme/photos"):
            cluster.run("mkdir", "-p", path)
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        tenant = cluster.client()

        def begin():
            tenant.must("create", path=UPLOAD)
            return tenant.must("lease_acquire", path=UPLOAD, ttl_ms=60_000)["token"]

        def publish(token):
            tenant.must("rename", **{"from": UPLOAD, "to": PHOTO, "replace": True, "token": token})

        token = begin()
        cluster.run("backup", "--to", monday := site.path("monday"))
        publish(token)
        tenant.must("lease_release", path=PHOTO, token=token)
        cluster.run("backup", "--to", tuesday := site.path("tuesday"))
        publish(token := begin())
        if not CONTROL:
            need(cluster.attempt("rollback", "/acme", "--from", tuesday).returncode == 1, "the lease did not stop it")
        tenant.must("lease_release", path=PHOTO, token=token)
        done = cluster.attempt("rollback", "/acme", "--from", monday)
        found = tenant("stat", path=UPLOAD)
        return found["ok"], f"status {done.returncode}: {done.stderr}; {UPLOAD} is {found}"


main(scenario)
