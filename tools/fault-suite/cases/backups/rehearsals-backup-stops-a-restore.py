"""A rehearsal must leave no trace in the real cluster's records.

A backup is restored as a rehearsal, by the manual. The rehearsal's cluster is backed up to a scratch folder, which is
then deleted. A real restore must still get generation 1, and must not miss that folder.

With USED=1 the scratch backup is restored first, as generation 1, on another machine. The real restore must then
refuse that number, and take the next. CONTROL=1 takes no backup of the rehearsal.
"""

import os
import shutil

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
        used = ["--from", backup if CONTROL else site.path("scratch", "trial"), "--dir", site.path("used")]
        site.run("restore", *used, "--generation", 1, env=site.env | {"XDG_STATE_HOME": site.path("elsewhere")})
    shutil.rmtree(site.path("scratch"), ignore_errors=CONTROL)
    if USED and "has been used" not in (said := site.attempt(*restore, site.path("real"), "--generation", 1).stderr):
        return True, f"a second restore as generation 1 said: {said[:200]}"
    done = site.attempt(*restore, site.path("real"), "--generation", 1 + USED)
    # A restore from the scratch folder is a real one, but it does not link the real records to that folder either.
    return done.returncode != 0 or "scratch" in done.stderr, f"the real restore said: {done.stderr[:400]}"


main(scenario)
