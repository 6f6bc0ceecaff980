"""`gridlog import` must not trust LISTING.progress if the destination no longer holds the earlier
part.

A quota stops the import. The operator moves the half-imported directory aside to start afresh,
lifts the quota and runs the same command. CONTROL=1 leaves the directory where it is.
"""

from harness.case import CONTROL, main, need, short
from harness.cluster import Launched
from harness.programs import site

FILES = 200_000


def scenario():
    cluster, listing = Launched(name="cluster"), site.path("acme.list")
    with open(listing, "w") as out:
        for i in range(FILES):
            if i % 1000 == 0:
                out.write(f"d 0 755 0 1700000000 d{i // 1000:03}\0")
            out.write(f"f 10 644 0 1700000000 d{i // 1000:03}/file-{i:07}\0")
    listed = FILES + FILES // 1000
    cluster.run("mkdir", "/acme")
    cluster.run("quota", "set", "/acme", "--names", "150000")
    first = cluster.attempt("import", listing, "--into", "/acme/data")
    need(first.returncode != 0 and "quota" in first.stderr, "the quota did not stop the import")

    cluster.run("quota", "set", "/acme")
    if not CONTROL:
        cluster.run("mv", "/acme/data", "/acme/failed-attempt")
    second = cluster.attempt("import", listing, "--into", "/acme/data")
    if second.returncode != 0:
        need(not CONTROL, short(second.stderr))
        return False, "the import refused: " + short(second.stderr)
    held = cluster.ask("quota_get", path="/acme/data")["used_names"]
    if held < listed:
        return True, f"the import exited 0 with {held} of {listed} entries in place, and said: {short(second.stdout)}"
    return False, f"all {listed} entries are in place"


main(scenario)
