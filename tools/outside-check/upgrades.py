"""Upgrading a cluster from the earlier release that has run it so far, stopped or one node at a time."""

import random
import time
from dataclasses import replace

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
        cluster.binaries = [binary]
        struck = names
        for _ in range(random.randint(0, 4)):
            self.start_in_any_order(struck)
            time.sleep(random.uniform(0, 0.6))
            struck = self.say("kill amid the upgrade", random.choice([names, self.some(6), cluster.named("leader")]))
            cluster.kill(struck)
        self.start_in_any_order(struck)
        is_whole: bool = self.recovers("upgrade")
        if is_whole and cluster.status.get("format") != 6:
            self.trouble("the upgrade has not raised the log's format")
        return is_whole

    def mix_in(self, binary: str) -> bool:
        """Half of the nodes are upgraded. From now on, any node that restarts may go forward or back."""
        cluster = self.cluster
        either = [*cluster.binaries, binary]
        is_whole = self.roll(binary, random.sample(list(cluster.nodes), len(cluster.nodes) // 2))
        cluster.binaries = either
        return is_whole

    def roll(self, binary: str, names: list[str]) -> bool:
        """Restarts these nodes as `binary`, one at a time, and says whether the cluster is whole afterwards."""
        self.cluster.binaries = [binary]
        for name in names:
            self.recorder.note("fault", what="upgrade_one")
            self.cluster.kill(self.say("upgrade", [name]))
            self.cluster.start(name, is_untouched=True)
            if not self.recovers(f"the upgrade of {name}"):
                return False
        return True

    def finish_upgrade(self, binary: str) -> bool:
        """Upgrades the other nodes, and raises the format while some crash. The clients keep the earlier release."""
        cluster = self.cluster
        if not self.roll(binary, [name for name, process in cluster.processes.items() if process.args[0] != binary]):
            return False
        before = cluster.status["format"]
        cluster.program = replace(cluster.program, binary=binary)
        self.recorder.note("fault", what="finish_upgrade")
        self.order("upgrade", "finish", crash=True)
        is_whole: bool = self.recovers("an interrupted `upgrade finish`") and self.order("upgrade", "finish") and self.recovers("`upgrade finish`")
        if is_whole and cluster.status["format"] != before + 1:
            self.trouble(f"`upgrade finish` took the log from format {before} to {cluster.status['format']}")
        return is_whole

    def start_in_any_order(self, names: list[str]) -> None:
        for name in random.sample(names, len(names)):
            self.cluster.start(name)
