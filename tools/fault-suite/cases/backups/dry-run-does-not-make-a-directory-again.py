"""A dry run says "To do: nothing" and fails, where the real run makes two directories again and succeeds.

An old directory has gone for good, and an unrelated newer one is in the trash. "`--dry-run` prints a line for each
entry that would change" (docs/rollback.md). CONTROL=1 has no newer directory.
"""

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.run("mkdir", "-p", "/acme/old/sub")
        cluster.run("backup", "--to", yesterday := site.path("yesterday"))
        cluster.run("rm", "-r", "/acme/old")
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        if not CONTROL:
            cluster.run("mkdir", "/acme/new")
            cluster.run("rm", "-r", "/acme/new")
        dry = cluster.attempt("rollback", "/acme", "--from", yesterday, "--dry-run")
        real = cluster.attempt("rollback", "/acme", "--from", yesterday)
        need("make 2" in real.stderr, f"the real run said {real.stderr}")
        return "make 2" not in dry.stderr, f"the dry run exits with {dry.returncode}: {dry.stderr}"


main(scenario)
