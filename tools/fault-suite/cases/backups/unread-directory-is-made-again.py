"""A rollback makes a directory again, without its ID and quota, though it is in the trash, and exits with 0.

`trip` has been deleted and made again. The volume's quota keeps the old one from being opened, since a large newer file
is in it. The manual makes a directory again only if it "has gone for good", and says that only if it has read all the
deleted directories: "Otherwise it names the directory that a quota has refused".

CONTROL=1 sets no quota on the volume.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site

INBOX = "/acme/trip/inbox"


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.run("mkdir", "-p", INBOX)
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        tenant = cluster.client()
        tenant.must("quota_set", path=INBOX, names=5)
        old = tenant.must("stat", path=INBOX)["id"]
        cluster.run("backup", "--to", yesterday := site.path("yesterday"))
        tenant.must("create", path="/acme/trip/film", size=100)
        tenant.must("delete", path="/acme/trip", recursive=True)
        tenant.must("mkdir", path="/acme/trip")
        CONTROL or tenant.must("quota_set", path="/acme", bytes=50)
        done = cluster.attempt("rollback", "/acme", "--from", yesterday)
        id, limit = tenant("stat", path=INBOX).get("id"), tenant("quota_get", path=INBOX).get("names")
        seen = f"status {done.returncode}, ID {id} (was {old}), limit {limit}: {done.stderr}"
        return done.returncode == 0 and id != old, seen


main(scenario)
