"""Two backups that begin together in one place must not both report success, since only one can be
restored.

They are of two clusters, as when two timers use the same dated folder. CONTROL=1 starts the second
after the first has ended.
"""

from harness.case import CONTROL, main
from harness.cluster import Launched
from harness.programs import site


def scenario():
    clusters = [Launched("--plain", name=name) for name in ["east", "west"]]
    for cluster, volume in zip(clusters, ["/east", "/west"]):
        cluster.run("mkdir", volume)
    for round in range(30):
        place, backups = site.path("backups", str(round)), []
        for cluster in clusters:
            backups.append(site.spawn("--config", cluster.config, "backup", "--to", place))
            if CONTROL:
                backups[-1].wait(60)
        if [backup.wait(60) for backup in backups] == [0, 0]:
            site.restore(place, "new")
            held = Launched(name="new").run("ls", "/").split()
            return True, f"both backups exited 0 in round {round + 1}, and the place restores only {' '.join(held)}"
    return False, "in 30 rounds, at most one backup reported success"


main(scenario)
