"""Faults beside the log: gateways that die, and backups that meet a crash or a damaged source."""

import random
import signal
import subprocess
import time

from disk_faults import DiskFaults, garble
from faults import RECOVERY_SECONDS, linger

GATEWAY_EXIT_SECONDS = 11


class EdgeFaults(DiskFaults):
    def kill_gateways(self):
        """One gateway after the other is killed, stopped or frozen, perhaps while an election holds up its calls."""
        if not self.gateways:
            return
        for address in random.choices(list(self.gateways.processes), k=4):
            process, number = self.gateways.processes[address], random.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
            held = random.choice([[], self.cluster.named("leader"), self.cluster.named("unbatcher")])
            self.cluster.send(self.say("pause", held), signal.SIGSTOP)
            time.sleep(0.1)
            process.send_signal(number)
            self.say(f"{number.name} to a gateway", [address])
            time.sleep(0.1)
            self.cluster.send(held, signal.SIGCONT)
            linger()
            if number == signal.SIGSTOP:
                time.sleep(random.choice([0, 5]))
                process.send_signal(signal.SIGCONT)
                continue
            try:
                process.wait(GATEWAY_EXIT_SECONDS)
            except subprocess.TimeoutExpired:
                self.trouble(f"a gateway still ran {GATEWAY_EXIT_SECONDS} s after SIGTERM", "gateways stop in time")
                process.kill()
                process.wait()
            self.gateways.start(address)

    def backup_despite(self, fault):
        """A backup that succeeds is judged like any other. One that fails must not pass for a backup."""
        cluster, t0 = self.cluster, self.recorder.now()
        place = cluster.folder / f"backup-{t0:.1f}-troubled"
        with cluster.hooks.ordering(cluster.named("replica"), read_delay_us=20_000):
            command = cluster.program.spawn("backup", "--to", place, "--timeout", 5)
            time.sleep(random.uniform(0, 0.5))
            self.recorder.note("interrupted", command="backup", was_running=command.poll() is None)
            fault(command)
        said = "".join(command.communicate(timeout=4 * RECOVERY_SECONDS))
        self.say(f"the backup ended with {command.returncode}", [said[-300:]])
        is_accepted = cluster.program.run("restore", "--from", place, "--check").returncode == 0
        if command.returncode == 0 or command.returncode < 0 and is_accepted:
            self.backups.append((place, t0, self.recorder.now()))
        elif is_accepted:
            self.trouble(f"a backup that failed can be restored: {said}", "backup")

    def crash_in_backup(self):
        """The command is killed, or the leader and a replica of every shard restart, or the power fails."""
        def restart_sources(_):
            self.restart([self.leader(), *(random.choice(self.replicas_of(shard)) for shard in self.shards())])

        self.backup_despite(random.choice([subprocess.Popen.kill, restart_sources, restart_sources, lambda _: self.power_cut()]))

    def rot_before_backup(self):
        """A sector of a running replica rots. Its peers are down at first, so the backup has no better source."""
        cluster, (victim, *peers) = self.cluster, self.a_shard()
        self.while_frozen(victim, lambda name: garble(*self.pick_sector(name)))
        cluster.kill(peers)

        def bring_back_peers(_):
            linger()
            for name in peers:
                cluster.start(name)

        self.backup_despite(bring_back_peers)
        # The damage may not have been found yet. Until it is, the disk counts as bad.
        if self.recovers("rot_before_backup"):
            self.restart([victim])
