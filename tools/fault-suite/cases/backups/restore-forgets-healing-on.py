"""What was set with `gridlog healing` must carry over to a restored cluster.

An operator turns healing off and then on in a cluster of three zones. Its backup is restored onto hosts without zones.

CONTROL=1 gives `healing on` a delay that is not the default.
"""

from harness.case import CONTROL, main, short
from harness.cluster import THREE_HOSTS, Hosts, Launched
from harness.programs import site


def scenario() -> tuple[bool, str]:
    backup = site.path("backups", "monday")
    with Hosts("--lanes", 1, hosts=[f"{host} {zone}" for host, zone in zip(THREE_HOSTS, "abc")]) as cluster:
        cluster.start_all()
        cluster.run("healing", "off")
        cluster.run("healing", "on", *(["--absence", 11] if CONTROL else []))
        cluster.run("backup", "--to", backup)
    site.restore(backup, "restored")
    with Launched(name="restored") as restored:
        said = restored.run("healing")
    return "is on" not in said, short(said)


main(scenario)
