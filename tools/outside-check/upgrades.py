"""Upgrading a cluster in place, from the earlier release that has run it so far."""

import random
import time

from faults import Faults


class UpgradeFaults(Faults):
    def upgrade(self, binary: str) -> bool:
        """Every node is killed under load, and starts again as `binary` while further faults strike.

        The clients go on with the new program and their old sessions, so one record spans the upgrade.
        Says whether the cluster is whole afterwards.
        """
        cluster = self.cluster
        self.recorder.note("fault", what="upgrade")
        names = list(cluster.nodes)
        cluster.kill(names)
        cluster.forget(names * random.randint(0, 1))
        if not cluster.status["plain"]:
            self.spoil(random.choice(cluster.named("replica")))
        self.recorder.note("upgrading")  # No node runs now, so this moment divides the two formats.
        cluster.program.upgrade(binary)
        struck = names
        for _ in range(random.randint(0, 4)):
            self.start_in_any_order(struck)
            time.sleep(random.uniform(0, 0.6))
            struck = self.say("kill amid the upgrade", random.choice([names, self.some(6), cluster.named("leader")]))
            cluster.kill(struck)
        self.start_in_any_order(struck)
        is_whole: bool = self.recovers("upgrade")
        if is_whole and cluster.status.get("format") != 5:
            self.trouble("the upgrade has not raised the log's format")
        return is_whole

    def start_in_any_order(self, names: list[str]) -> None:
        for name in random.sample(names, len(names)):
            self.cluster.start(name)
