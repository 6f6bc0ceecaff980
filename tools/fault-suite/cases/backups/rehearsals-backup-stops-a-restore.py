"""A rehearsal must leave no trace in the real cluster's records.

A backup is restored as a rehearsal, by the manual. The rehearsal's cluster is backed up to a scratch folder, which is
then deleted. A real restore must still choose its generation by itself.

With USED=1 the scratch backup is restored first, and the real restore must choose a later generation than that.
CONTROL=1 takes no backup of the rehearsal.
"""

import os
import shutil
import tomllib

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site

USED = os.environ.get("USED") == "1"


def scenario():
    backup = site.path("backups", "monday")
    restore = ["restore", "--from", backup, "--base-port", site.ports(), "--dir"]
    with Launched(*ONE_OF_EACH) as original:
        original.run("backup", "--to", backup)
    site.run(*restore, site.path("rehearsal"), "--generation", 0, "--force")
    with Launched(name="rehearsal") as rehearsal:
        if not CONTROL:
            rehearsal.run("backup", "--to", site.path("scratch", "trial"))
    if USED:
        site.run("restore", "--from", backup if CONTROL else site.path("scratch", "trial"), "--dir", site.path("used"))
    shutil.rmtree(site.path("scratch"), ignore_errors=CONTROL)
    is_done, said = site.outcome(*restore, site.path("real"))
    if not is_done:
        return True, said[:200]
    generation = tomllib.load(open(site.path("real", "cluster.toml"), "rb"))["restored"]["generation"]
    return generation != 1 + USED, f"the real restore chose generation {generation}"


main(scenario)
