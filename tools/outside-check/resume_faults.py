"""Acceptors that restart without a reboot, and so may vote again at once, and folders that move to another machine."""

import contextlib
import os
import random
import shutil
import signal
import time
import uuid
from dataclasses import replace

from disk_faults import DiskFaults
from faults import linger
from hooks import Moment
from program import Pipe
from slow_faults import SlowFaults
from twin_faults import CLIENTS, NEW_SIDE, OLD_SIDE, TWIN_GROUPS, TwinFaults

# Runs a program as a user and a group, with a /dev/shm, a boot ID, a machine ID and a host name of its own.
ON_ANOTHER_MACHINE = """set -e; mount -t tmpfs shm /dev/shm; echo "$1" >/dev/shm/boot; echo "$1" | tr -d - >/dev/shm/machine
mount --bind /dev/shm/boot /proc/sys/kernel/random/boot_id; [ ! -e /etc/machine-id ] || mount --bind /dev/shm/machine /etc/machine-id
hostname "$1"; user=$2 group=$3; shift 3; exec setpriv --reuid "$user" --regid "$group" --clear-groups "$@"
"""


class ResumeFaults(TwinFaults, DiskFaults, SlowFaults):
    def spare_and_needed(self):
        """As many acceptors of a column as it can do without, and the rest of it."""
        grid = self.cluster.status["grid"]
        column = random.choice(grid["columns"])
        column = random.sample(column, len(column))
        return column[grid["write_quorum"]:], column[:grid["write_quorum"]]

    def resume_again_and_again(self):
        """With no acceptor to spare, the others keep being killed, also together, in the middle of a write, or with the leader."""
        cluster, (down, needed) = self.cluster, self.spare_and_needed()
        cluster.kill(self.say("down", down))
        linger()
        for _ in range(5):
            cluster.look()
            names = random.sample(needed, random.randint(1, len(needed)))
            if random.random() < 0.5:
                self.pause_at(names[0], random.choice(list(Moment)))
            names += [self.leader()] * random.randrange(2)
            cluster.kill(self.say("restart", names))
            for name in random.sample(names, len(names)):
                cluster.start(name, is_untouched=True)
            self.must_serve_slowly(f"{down} down and {names} started again", "serves with a quorum alive")
            # With several columns, the service does not show that these have voted. One that has not may wait as after a reboot.
            linger()
        for name in down:
            cluster.start(name, is_untouched=True)

    def resume_on_recent_image(self):
        """An acceptor's disk goes back a moment, within the life of one process, and its machine does not reboot.

        What the machine's memory held at that moment may be put back too."""
        cluster, (absent, (victim, *frozen)) = self.cluster, self.spare_and_needed()
        if not absent or len(cluster.status["grid"]["columns"]) > 1:
            return
        record = cluster.resume_record(victim)
        cluster.send(self.say("pause", absent), signal.SIGSTOP)
        linger()
        remembered = self.while_frozen(victim, lambda name: cluster.keep_image(name) or record.exists() and (record.read_bytes(), record.stat()))
        self.must_serve(absent)
        time.sleep(random.choice([0, 0.5]))
        cluster.kill([victim])
        cluster.send(frozen, signal.SIGSTOP)
        cluster.roll_back(victim)
        if remembered and random.random() < 0.5:
            time.sleep(1)
            with open(record, "r+b", opener=lambda path, flags: os.open(path, os.O_RDWR)) as file:
                file.write(remembered[0])
            os.utime(record, ns=(remembered[1].st_atime_ns, remembered[1].st_mtime_ns))
            self.say("put back the resume record", [victim])
        for _ in range(random.randint(1, 2)):  # The first start must not leave a record that the second believes.
            cluster.kill([victim] * (victim in cluster.processes))
            cluster.start(victim)
            time.sleep(0.5)
        cluster.send(absent, signal.SIGCONT)
        self.must_be_silent(f"{victim} had lost its last votes and {frozen} was frozen", writes=True)
        cluster.send(frozen, signal.SIGCONT)

    def start_elsewhere(self, name):
        cluster, data = self.cluster, self.cluster.folder / f"{name}.twin"
        shutil.copytree(cluster.folder / name, data)
        cluster.hand_over(name, data)
        uid = cluster.uids[name]
        wrapper = ["unshare", "--mount", "--uts", "sh", "-c", ON_ANOTHER_MACHINE, "-", str(uuid.uuid4()), str(uid), str(uid + TWIN_GROUPS)]
        return cluster.launch(name, data, None, *self.twin_addresses(name), wrapper=wrapper)

    def move_folder(self, is_vouched, keeps_old_folder):
        """An acceptor is stopped, and its folder is moved to another machine. The old machine starts it again, beside those that are cut off."""
        cluster, name = self.cluster, random.choice(sum(self.cluster.status["grid"]["columns"], []))
        new_side, old_side = (replace(cluster.program, group=group) for group in (NEW_SIDE, OLD_SIDE))
        beside = self.say("beside the old machine", self.old_side([name]))
        cluster.kill(self.say("move", [name]), random.choice([signal.SIGTERM, signal.SIGKILL]))
        if not is_vouched:  # Then it takes an election with the whole column to admit it.
            cluster.firewall.apply(redirects=self.to_twins([name], [*self.groups(cluster.nodes.keys() - {name}), CLIENTS]))
            twin = self.start_elsewhere(name)
            self.recovers("moving a folder")
        self.divide([name], beside, [name])
        if is_vouched:
            twin = self.start_elsewhere(name)
            time.sleep(2)
            said = new_side.run("vouch", name)
            self.recorder.note("vouched", status=said.returncode, said=said.stdout + said.stderr)
        with self.clients.more(new_side), self.clients.more(old_side):
            with contextlib.closing(Pipe(new_side, self.recorder, 5)) as pipe:
                self.say("a write on the new side", pipe.call("setup", "open_session"))
            linger()
            if not keeps_old_folder:
                cluster.wipe(name)
            cluster.start(name, is_untouched=keeps_old_folder)
            time.sleep(5)
        self.keep_one_machine({name: twin}, keeps_new=True)

    def moved_folder_starts_twice(self):
        self.move_folder(is_vouched=False, keeps_old_folder=True)

    def moved_folder_is_vouched_for(self):
        self.move_folder(is_vouched=True, keeps_old_folder=False)

    def vouched_folder_starts_twice(self):
        self.move_folder(is_vouched=True, keeps_old_folder=True)
