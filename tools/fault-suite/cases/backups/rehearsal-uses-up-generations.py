"""backup.md: when rehearsing, give "`--generation N --force`, with the same `N` each time, so that rehearsals use up
no generations".

An operator rehearses with 31, to keep clear of real restores. The case demands that a real restore then needs no
`--force`, and leaves generations for later ones. The control has no rehearsal.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site


def scenario():
    backup = site.path("backups", "monday")
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.run("backup", "--to", backup)
    if not CONTROL:
        site.run("restore", "--from", backup, "--dir", site.path("rehearsal"), "--generation", 31, "--force")
    worked, said = site.outcome("restore", "--from", backup, "--dir", site.path("real"), "--generation", 1)
    return not worked, f"the real restore {'worked' if worked else f'failed: {said}'}"


main(scenario)
