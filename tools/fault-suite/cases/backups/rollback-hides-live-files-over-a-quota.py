"""A rollback takes live files out of a directory that is over its quota, and neither it nor an undo can put them back.

Five logs have been rotated once since the backup, and the directory's limit is now below its use, which the manual
allows. Renames within the directory need no room. Every file that was alive must still be in the directory after the
rollback, or at least after its undo.

CONTROL=1 sets a limit that the directory exactly fits.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site

LOGS = "/acme/logs"


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.run("mkdir", "-p", LOGS)
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        tenant = cluster.client()
        ids = {tenant.must("create", path=f"{LOGS}/log.{n}", size=100)["id"] for n in range(5)}
        cluster.run("backup", "--to", yesterday := site.path("yesterday"))
        for n in reversed(range(5)):
            tenant.must("rename", **{"from": f"{LOGS}/log.{n}", "to": f"{LOGS}/log.{n + 1}"})
        tenant.must("quota_set", path=LOGS, bytes=500 if CONTROL else 200)
        cluster.run("backup", "--to", just_before := site.path("just-before"))
        seen = []
        for place in (yesterday, yesterday, just_before):
            done = cluster.attempt("rollback", LOGS, "--from", place)
            missing = ids - {it["id"] for it in tenant.must("list", path=LOGS)["entries"]}
            seen.append((done.returncode, len(missing)))
        paths = cluster.run("find", "/acme").split()
        return bool(missing), f"(status, live files missing) after a run, a second and an undo: {seen}; {paths}"


main(scenario)
