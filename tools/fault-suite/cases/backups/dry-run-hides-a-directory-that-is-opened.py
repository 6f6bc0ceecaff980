"""A dry run does not name a deleted directory that the real run opens, if only a link or an empty directory is missing.

The manual says that it "names any other that a real run would open". Opening changes its path and term in the trash.

CONTROL=1 loses a file in place of the link.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.run("mkdir", "/acme")
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        tenant = cluster.client()
        tenant.must("create", path="/acme/old") if CONTROL else tenant.must("symlink", path="/acme/old", target="x")
        cluster.run("backup", "--to", yesterday := site.path("yesterday"))
        cluster.run("mkdir", "/acme/junk")
        cluster.run("mv", "/acme/old", "/acme/junk/old")
        cluster.run("rm", "-r", "/acme/junk")
        dry = cluster.attempt("rollback", "/acme", "--from", yesterday, "--dry-run")
        cluster.run("rollback", "/acme", "--from", yesterday)
        trash = [it["path"] for it in tenant.must("trash_list", path="/acme")["entries"]]
        said = dry.stdout + dry.stderr
        return trash != ["/acme/junk"] and "/acme/junk" not in said, f"the dry run said {said}; the trash has {trash}"


main(scenario)
