"""A rehearsal must leave no trace in the real cluster's records.

A backup is restored as a rehearsal, by the manual. The rehearsal's cluster is backed up to a scratch folder, which is
then deleted. A real restore must still choose its generation by itself.

CONTROL=1 takes no backup of the rehearsal.
"""

import shutil

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site


def scenario():
    backup = site.path("backups", "monday")
    restore = ["restore", "--from", backup, "--base-port", site.ports(), "--dir"]
    with Launched(*ONE_OF_EACH) as original:
        original.run("backup", "--to", backup)
    site.run(*restore, site.path("rehearsal"), "--generation", 0, "--force")
    with Launched(name="rehearsal") as rehearsal:
        if not CONTROL:
            rehearsal.run("backup", "--to", site.path("scratch", "trial"))
            shutil.rmtree(site.path("scratch"))
    is_done, said = site.outcome(*restore, site.path("real"))
    return not is_done, said[:200]


main(scenario)
