"""Of two backups of one cluster, the second to be restored must be refused or give out higher fencing
tokens, even if the backups are not side by side.

Each is taken to a folder of its day, and neither is moved. CONTROL=1 takes them side by side.
"""

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.programs import site

DAYS = ["monday", "tuesday"]


def place(day):
    return site.path("backups", day) if CONTROL else site.path("backups", day, "gridlog")


def first_token(day):
    """None if the restore is refused."""
    if site.attempt("restore", "--from", place(day), "--dir", site.path(day), "--base-port", site.ports()).returncode:
        return None
    with Launched(name=day) as restored:
        return restored.ask("lease_acquire", path="/acme/file", ttl_ms=60000)["token"]


def scenario():
    with Launched("--plain", name="original") as original:
        original.run("mkdir", "/acme")
        original.run("create", "/acme/file")
        for day in DAYS:
            original.run("backup", "--to", place(day))
    first, second = map(first_token, DAYS)
    need(not CONTROL or None not in (first, second), "a sound restore was refused")
    if None in (first, second):
        return False, "a restore was refused"
    # A generation has 2^48 positions, and two clusters that share one give out the same tokens.
    return second >> 48 <= first >> 48, f"the restored clusters' first tokens were {first} and then {second}"


main(scenario)
