"""A rollback makes a directory again, without its ID and quota, though it is in the trash, and exits with 0.

The directory above `PATH` has been deleted and made again. docs/rollback.md makes a directory again only if it "has
gone for good", and otherwise "names the directory that a quota has refused, or that was above `PATH`".

CONTROL=1 deletes only `PATH`.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site

TOP = "/acme/users/ann"
INBOX = f"{TOP}/inbox"


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.run("mkdir", "-p", INBOX)
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        tenant = cluster.client()
        tenant.must("quota_set", path=INBOX, names=5)
        old = tenant.must("stat", path=INBOX)["id"]
        cluster.run("backup", "--to", yesterday := site.path("yesterday"))
        tenant.must("delete", path=TOP if CONTROL else "/acme/users", recursive=True)
        cluster.run("mkdir", "-p", TOP)
        done = cluster.attempt("rollback", TOP, "--from", yesterday)
        id, limit = tenant("stat", path=INBOX).get("id"), tenant("quota_get", path=INBOX).get("names")
        said = f"status {done.returncode}, ID {id} (was {old}), limit {limit}: {done.stdout}{done.stderr}"
        return done.returncode == 0 and id != old, said


main(scenario)
