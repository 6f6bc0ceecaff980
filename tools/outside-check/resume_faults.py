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
from faults import SETTLING_SECONDS, linger
from forgery import wire
from hooks import Moment
from program import Pipe
from slow_faults import SlowFaults
from twin_faults import CLIENTS, NEW_SIDE, OLD_SIDE, TWIN_GROUPS, TwinFaults

# Runs a program as a user and a group, with a /dev/shm, a boot ID, a machine ID and a host name of its own.
ON_ANOTHER_MACHINE = """set -e; mount -t tmpfs shm /dev/shm; echo "$1" >/dev/shm/boot; echo "$1" | tr -d - >/dev/shm/machine
mount --bind /dev/shm/boot /proc/sys/kernel/random/boot_id; [ ! -e /etc/machine-id ] || mount --bind /dev/shm/machine /etc/machine-id
hostname "$1"; user=$2 group=$3; shift 3; exec setpriv --reuid "$user" --regid "$group" --clear-groups "$@"
"""
# Longer than it takes to put a record back.
HEAD_START_SECONDS = 10


def as_if_written_now(record):
    """A restored machine's clocks go back with its memory. This check's cannot, so the record's two times are moved on instead."""
    reader = wire().Reader(record)
    place = wire().blob(reader.blob()) + wire().var(reader.var(), reader.var())
    wall, uptime = reader.var(), reader.var()  # In milliseconds, and doubled by their encoding.
    lapse = 2 * round((time.time() + HEAD_START_SECONDS) * 1000) - wall
    return (place + wire().var(wall + lapse, uptime + lapse) + reader.rest()).ljust(len(record), b"\0")[:len(record)]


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
        time.sleep(1)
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

    def snapshot(self, name):
        """Keeps an image of the disk, and gives the resume record."""
        self.cluster.keep_image(name)
        return self.cluster.resume_record(name).read_bytes() if self.cluster.resume_record(name).exists() else None

    def restore_machine(self, victim, record):
        cluster = self.cluster
        cluster.roll_back(victim)
        if record:
            time.sleep(1)
            # In place, and without O_CREAT, which Linux refuses for another user's file in /dev/shm.
            with open(os.open(cluster.resume_record(victim), os.O_WRONLY), "wb") as file:
                file.write(record)
            self.say("put back the resume record", [victim])
        cluster.start(victim)

    def go_back(self, victim, record, absent, frozen):
        """The acceptor returns to its image, and perhaps to a record, beside only those that missed its last votes."""
        cluster = self.cluster
        cluster.kill([victim])
        cluster.send(frozen, signal.SIGSTOP)
        self.restore_machine(victim, record)
        if random.random() < 0.3:  # The first start must not leave a record that the second believes.
            time.sleep(0.5)
            cluster.kill([victim])
            cluster.start(victim, is_untouched=True)
        cluster.send(absent, signal.SIGCONT)
        self.must_be_silent(f"{victim} had lost its last votes and {frozen} was frozen", writes=len(cluster.status["grid"]["columns"]) == 1)
        cluster.send(frozen, signal.SIGCONT)

    def resume_on_recent_image(self):
        """An acceptor's disk goes back a moment, within the life of one process, and its machine does not reboot."""
        absent, (victim, *frozen) = self.spare_and_needed()
        self.cluster.send(self.say("pause", absent), signal.SIGSTOP)
        linger()
        record = self.while_frozen(victim, self.snapshot)
        self.must_serve(absent)
        time.sleep(random.choice([0.2, 1]))
        self.go_back(victim, random.choice([record, None]), absent, frozen)

    def restored_with_memory(self):
        """A snapshot of a machine is taken while its acceptor is stopped. The acceptor serves again, and then the snapshot is restored."""
        cluster, (absent, (victim, *frozen)) = self.cluster, self.spare_and_needed()
        cluster.send(self.say("pause", absent), signal.SIGSTOP)
        time.sleep(1)
        cluster.kill([victim], random.choice([signal.SIGTERM, signal.SIGKILL]))
        record = self.snapshot(victim)
        cluster.start(victim, is_untouched=True)
        self.must_serve_slowly(f"{absent} frozen and {victim} started again", "serves with a quorum alive")
        linger()
        self.go_back(victim, record and as_if_written_now(record), absent, frozen)

    def vouched_machine_is_restored(self):
        """A stopped acceptor's machine is saved with its memory. An operator's true word lets it try to serve with those that were down.

        The machine is then restored beside those that it last served with. Either side may serve or wait, but their answers must fit."""
        cluster, (absent, (name, *partners)) = self.cluster, self.spare_and_needed()
        new_side, old_side = (replace(cluster.program, group=group) for group in (NEW_SIDE, OLD_SIDE))
        beside = partners + [other for other in self.old_side([name]) if "acceptor" not in cluster.roles[other]]
        cluster.kill(self.say("down", absent))
        time.sleep(1)
        self.must_serve(absent)
        cluster.kill(self.say("save the machine", [name]), random.choice([signal.SIGTERM, signal.SIGKILL]))
        record = self.snapshot(name)
        self.divide([], self.say("cut off", beside), [])
        is_trusted = random.random() < 0.3
        with cluster.with_flags(["--trust-disk"] * is_trusted):
            for other in [name, *absent]:
                cluster.start(other, is_untouched=True)
        time.sleep(2)
        if not is_trusted:
            said = new_side.run("vouch", name, *absent)
            self.recorder.note("vouched", status=said.returncode, said=said.stdout + said.stderr)
        with self.clients.more(new_side), self.clients.more(old_side):
            with contextlib.closing(Pipe(new_side, self.recorder, 5)) as pipe:
                self.say("a write on the new side", pipe.call("setup", "open_session"))
            linger()
            cluster.kill(self.say("restore the machine", [name]))
            self.divide([name], beside, [])
            self.restore_machine(name, record and as_if_written_now(record))
            with contextlib.closing(Pipe(old_side, self.recorder, 5)) as pipe:
                self.say("a write on the old side", pipe.call("setup", "open_session"))
            linger()
        cluster.firewall.apply()

    def start_elsewhere(self, name, *flags):
        cluster, data = self.cluster, self.cluster.folder / f"{name}.twin"
        shutil.copytree(cluster.folder / name, data)
        cluster.hand_over(name, data)
        uid = cluster.uids[name]
        wrapper = ["unshare", "--mount", "--uts", "sh", "-c", ON_ANOTHER_MACHINE, "-", str(uuid.uuid4()), str(uid), str(uid + TWIN_GROUPS)]
        return cluster.launch(name, data, None, *self.twin_addresses(name), *flags, wrapper=wrapper)

    def move_folder(self, is_vouched, keeps_old_folder):
        """An acceptor is stopped, and its folder is moved to another machine. The old machine starts it again, beside those that are cut off."""
        cluster, name = self.cluster, random.choice(sum(self.cluster.status["grid"]["columns"], []))
        new_side, old_side = (replace(cluster.program, group=group) for group in (NEW_SIDE, OLD_SIDE))
        beside = self.say("beside the old machine", self.old_side([name]))
        if is_vouched and random.random() < 0.5:  # The acceptor first serves for a while without some of its column.
            self.divide([], self.say("cut off first", random.choice([beside, self.old_side([name])])), [])
            time.sleep(1)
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

    def original_is_deleted(self):
        """An acceptor serves with some of its column, and is moved while those are cut off. On the operator's true word it must serve with the others."""
        cluster, (absent, (name, *partners)) = self.cluster, self.spare_and_needed()
        new_side, old_side = (replace(cluster.program, group=group) for group in (NEW_SIDE, OLD_SIDE))
        beside = partners + [other for other in self.old_side([name]) if "acceptor" not in cluster.roles[other]]
        cluster.kill(self.say("down", absent))
        time.sleep(1)
        self.must_serve(absent)
        cluster.kill(self.say("move", [name]), random.choice([signal.SIGTERM, signal.SIGKILL]))
        self.divide([name], self.say("beside the old machine", beside), [name])
        twin = self.start_elsewhere(name, "--only-copy")
        cluster.wipe(name)
        for other in absent:
            cluster.start(other, is_untouched=True)
        time.sleep(2)
        said = new_side.run("vouch", name, *absent)
        self.recorder.note("vouched", status=said.returncode, said=said.stdout + said.stderr)
        with self.clients.more(new_side), self.clients.more(old_side):
            with contextlib.closing(Pipe(new_side, self.recorder, SETTLING_SECONDS)) as pipe:
                if not pipe.call("setup", "open_session")["ok"]:
                    self.trouble(f"{name} and {absent} do not serve on an operator's word: {new_side.run('status').stdout}", "serves with a quorum alive")
            linger()
            cluster.start(name)
            time.sleep(3)
        self.keep_one_machine({name: twin}, keeps_new=True)

    def moved_folder_starts_twice(self):
        self.move_folder(is_vouched=False, keeps_old_folder=True)

    def moved_folder_is_vouched_for(self):
        self.move_folder(is_vouched=True, keeps_old_folder=False)

    def vouched_folder_starts_twice(self):
        self.move_folder(is_vouched=True, keeps_old_folder=True)
