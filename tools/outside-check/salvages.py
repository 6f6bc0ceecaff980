"""Backups from the replicas alone, after the rest of the cluster has stopped in the middle of a move."""

import random
import signal
import time

from cluster import wait_for
from faults import RECOVERY_SECONDS, Faults

# What an uneven backup must still have. Other workloads span volumes, and may be found half done.
UNEVEN_WORKS = {"register", "names", "session"}


class SalvageFaults(Faults):
    def salvage_in_move(self):
        """Moves are slowed, and one shard may lose the log before the others. The replicas then run on, or restart from their disks."""
        cluster, replicas, all_saved = self.cluster, self.cluster.named("replica"), self.recorder.now()
        rest = [name for name in cluster.nodes if name not in replicas]
        cluster.wait_until_whole(RECOVERY_SECONDS)
        epoch, shard = cluster.status["epoch"], random.choice(self.shards())
        memberships = {path: path.read_bytes() for name in replicas for path in (cluster.folder / name).glob("membership")}
        order = random.choice([("volume", "move", random.choice(self.places.volumes), shard), ("shard", "drain", shard, "--keep")])
        with cluster.hooks.ordering(replicas, read_delay_us=random.choice([0, 20_000])):
            command = cluster.program.spawn(*self.say("order", order), "--timeout", RECOVERY_SECONDS)
            steps = random.choice([1, 1, 2])
            wait_for(lambda: cluster.look() and cluster.status["epoch"] >= epoch + steps or command.poll() is not None, 10)
            time.sleep(random.choice([0, 0.15, 0.6]) * random.random())
            if random.random() < 0.6:
                cluster.cut(rest, self.say("cut off first", self.replicas_of(random.choice([shard, *self.shards()]))))
                time.sleep(random.uniform(0.05, 1))
            cluster.send(rest, signal.SIGSTOP)
        was_moving, t0 = command.poll() is None, self.recorder.now()
        command.kill()
        command.communicate()
        if random.random() < 0.4:  # What they had not saved is then only on the acceptors' disks.
            cluster.kill(self.say("restart", replicas))
            if random.random() < 0.5:  # A node whose disk is full keeps its older membership.
                self.say("put back their memberships", replicas)
                for path, older in memberships.items():
                    path.write_bytes(older)
            for name in replicas:
                cluster.start(name)
            wait_for(lambda: cluster.look() and all(cluster.nodes[name]["up"] for name in replicas), RECOVERY_SECONDS)
            t0 = all_saved
        self.salvage(t0, was_moving)
        cluster.heal()
        cluster.send(rest, signal.SIGCONT)
        self.order("shard", "finish")

    def salvage(self, t0, was_moving):
        """Takes the command's advice to copy unevenly, but never gives up a write. What it then copies must have every write from before `t0`."""
        addresses = ",".join(self.cluster.nodes[name]["address"] for name in self.cluster.named("replica"))
        for flags in [], ["--uneven"]:
            place = self.cluster.folder / f"salvaged-{self.recorder.now():.2f}"
            said = self.cluster.program.run("backup", "--from-replicas", "--replicas", addresses, "--to", place, "--timeout", 5, *flags)
            self.recorder.note("salvage", place=place.name, flags=flags, was_moving=was_moving, status=said.returncode, said=said.stdout + said.stderr)
            if said.returncode == 0:
                self.backups.append((place, t0, self.recorder.now()))
                self.uneven += [place] * len(flags)
                return
            if self.cluster.program.run("restore", "--from", place, "--check").returncode == 0:
                self.trouble(f"a backup that failed can be restored: {said.stderr}", "backup")
            if "--uneven" not in said.stderr:
                return


def check_salvages(history):
    was_dealt = any(note["what"] == "salvage_in_move" for note in history.notes("fault"))
    if was_dealt and not any(note["status"] == 0 and note.get("was_moving") for note in history.notes("salvage")):
        yield "untried", "no backup from replicas succeeded during a move"
