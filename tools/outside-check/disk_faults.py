"""Disks that fail in part: a sync, one file or one sector. Nothing here knows a file's format, or which file holds what.

A failed sync and a power cut make no disk bad, so they may strike every node. All else strikes one disk at a time.
"""

import contextlib
import filecmp
import os
import random
import shutil
import signal
import time

from cluster import bring_up, wait_for
from disks import SECTOR, Ext4Disk
from faults import RECOVERY_SECONDS, Faults, linger

# The default, with which a replica takes minutes to write a checkpoint over whatever its journal lacks.
LONG_JOURNAL = {"journal_floor_kib": [512 << 10]}


def files_of(folder):
    return sorted(path.relative_to(folder) for path in folder.rglob("*") if path.is_file())


def sectors_of(folder):
    """A hash of each sector that is not all zeros, by its file and offset."""
    sectors = {}
    for path in files_of(folder):
        data = (folder / path).read_bytes()
        for offset in range(0, len(data), SECTOR):
            if (sector := data[offset:offset + SECTOR]) != bytes(len(sector)):
                sectors[folder / path, offset] = hash(sector)
    return sectors


def garble(path, offset):
    """Fills a sector with noise or zeros, without making the file longer."""
    length = min(SECTOR, path.stat().st_size - offset)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), random.choice([random.randbytes, random.randbytes, bytes])(length), offset)


class DiskFaults(Faults):
    def keepers(self):
        return list(dict.fromkeys(self.cluster.named("acceptor") + self.cluster.named("replica")))

    def reboot(self, names, loses_power):
        cluster = self.cluster
        disks = [cluster.disks[name] for name in self.say("power cut" if loses_power else "reboot", names) if name in cluster.disks]
        if loses_power:
            cluster.send(names, signal.SIGSTOP)
            for disk in disks:
                disk.lose_power()
        cluster.kill(names, signal.SIGKILL if loses_power else signal.SIGTERM)
        cluster.forget(names)
        for disk in disks:
            disk.remount()
        for name in random.sample(names, len(names)):
            cluster.start(name)

    def power_cut(self):
        """Whatever has not been synced is lost. The power may fail again while the nodes recover."""
        names = random.choice([list(self.cluster.nodes), self.keepers(), self.some(6)])
        self.reboot(names, loses_power=True)
        if random.random() < 0.5:
            time.sleep(random.uniform(0, 0.5))
            self.reboot(names, loses_power=True)

    def fail_syncs(self, names, fail):
        """Disks fail for a moment, up to three times. The log then moves on, and later every machine reboots."""
        with self.cluster.drawing_from(LONG_JOURNAL):
            for _ in range(random.randint(1, 3)):
                self.fail_for_a_moment(names, fail)
                if not self.recovers("failed syncs"):
                    return
        if random.random() < 0.8:
            self.must_trim()
        self.reboot(list(self.cluster.nodes), loses_power=random.random() < 0.3)

    def fail_for_a_moment(self, names, fail):
        """The nodes exit, and are started again with the page cache as it was. One may also try while its disk still fails."""
        cluster = self.cluster
        ended = lambda: [name for name in names if cluster.processes[name].poll() is not None]
        with self.clients.more(cluster.program, ["write_pages"] * 12):
            linger()
            for name in self.say("fail syncs", names):
                fail(cluster.disks[name])
            wait_for(lambda: len(ended()) == len(names), 3)
        self.recorder.note("syncs-failed", names=ended())
        for name in ended()[:random.randrange(2)]:
            cluster.start(name, is_untouched=True)
            time.sleep(0.5)
        for name in names:
            if not cluster.disks[name].mend():
                self.trouble(f"the file system of {name} was harmed, so later breaches may be the check's own doing", "untried")
        self.restart(names)

    def fail_acceptors_syncs(self):
        names = self.cluster.named("acceptor")
        self.fail_syncs(random.sample(names, random.choice([len(names), len(names), 2])), Ext4Disk.fail_all_blocks)

    def fail_replicas_syncs(self):
        """The sync that fails is the journal's, or perhaps a checkpoint's."""
        shard = self.a_shard()
        if random.random() < 0.7:
            with self.cluster.drawing_from(LONG_JOURNAL):
                self.restart(shard)
        if self.recovers("restarting a shard"):
            self.fail_syncs(shard, Ext4Disk.fail_new_blocks)

    def expose(self, victim, harm, may_refuse=False):
        """Harms a node's files while it is down, and starts it where its word would decide the clients' answers."""
        cluster = self.cluster
        if "replica" in cluster.nodes[victim]["roles"]:
            peers = self.peers(victim)
            cluster.kill([victim, *peers])
            harm(victim)
            cluster.start(victim)
            time.sleep(3)
            for name in peers:
                cluster.start(name)
        else:
            self.forget_in(self.column_led_by(victim), harm, may_be_harmless=True)
        has_ended = lambda: cluster.processes[victim].poll() is not None
        is_whole = wait_for(lambda: has_ended() or cluster.is_whole(), 5 if may_refuse else RECOVERY_SECONDS) and not has_ended()
        if not is_whole and not may_refuse:
            self.trouble(f"{victim} did not mend itself beside sound peers: {cluster.last_words(victim)} {self.waiting()}", "catches up by itself")
        if not is_whole or may_refuse:
            cluster.kill(self.say("wipe", [victim]))
            cluster.wipe(victim)
            cluster.start(victim)

    def a_keeper(self):
        seated = sum(self.cluster.status["grid"]["columns"], [])
        return random.choice(random.choice([seated, self.cluster.named("replica"), self.cluster.named("replica")]))

    def while_frozen(self, name, look):
        self.cluster.send([name], signal.SIGSTOP)
        wait_for(lambda: self.cluster.is_frozen(name), 5)
        result = look(name)
        self.cluster.send([name], signal.SIGCONT)
        return result

    def old_files(self):
        """One or several files go back to what they were before the last checkpoint, or come back after they were deleted."""
        cluster, victim = self.cluster, self.a_keeper()
        folder, image = cluster.folder / victim, cluster.folder / f"{victim}.image"
        self.while_frozen(victim, cluster.keep_image)
        count = lambda: cluster.look()[victim].get("counts", {}).get("compactions" if cluster.nodes[victim].get("replica") else "trims", 0)
        before = count()
        wait_for(lambda: count() > before, 10)
        time.sleep(2)

        def harm(_):
            old = [path for path in files_of(image) if not (folder / path).exists() or not filecmp.cmp(image / path, folder / path, False)]
            chosen = random.sample(old, min(len(old), random.choice([1, 1, 2, 1 + len(old) // 2])))
            for path in self.say(f"put back in {victim}", list(map(str, chosen))):
                (folder / path).parent.mkdir(exist_ok=True)
                shutil.copyfile(image / path, folder / path)

        self.expose(victim, harm)

    def another_cluster(self):
        """The folder of a stopped cluster that was made with the same flags, and so has nodes of the same names."""
        folder = self.cluster.folder / "another"
        if not folder.exists():
            up = bring_up(self.cluster.program.binary, folder, *self.cluster.layout)
            time.sleep(2)
            up.terminate()
            up.wait()
        return folder

    def foreign_files(self):
        """One file or a whole subfolder is another node's, shard's or cluster's. The node may refuse to start, and is then wiped."""
        cluster, victim = self.cluster, self.a_keeper()
        folder, role = cluster.folder / victim, cluster.nodes[victim]["roles"][-1]
        if random.random() < 0.25:
            source = random.choice([path for path in self.another_cluster().glob(f"{victim.split('-')[0]}-*") if path.is_dir()])
        else:
            donor = random.choice([name for name in cluster.named(role) if name != victim])
            self.while_frozen(donor, cluster.keep_image)
            source = cluster.folder / f"{donor}.image"

        def harm(_):
            path = random.choice([path for path in files_of(source) if len(path.parts) > 1] or files_of(source))
            if len(path.parts) > 1 and random.random() < 0.5:
                path = path.parts[0]
                shutil.rmtree(folder / path, ignore_errors=True)
                shutil.copytree(source / path, folder / path)
                if random.random() < 0.5:  # The newest file is the likeliest to give the others away.
                    max((folder / path).iterdir(), key=lambda file: file.stat().st_mtime_ns).unlink()
            else:
                (folder / path).parent.mkdir(exist_ok=True)
                shutil.copyfile(source / path, folder / path)
            self.say(f"copy to {victim}", [str(source.relative_to(cluster.folder) / path)])

        self.expose(victim, harm, may_refuse=True)

    def pick_sector(self, name):
        """Picks a file first, so that small files are hit as often as large ones. Only the files in subfolders hold data."""
        sectors = [place for place in sectors_of(self.cluster.folder / name) if place[0].parent.name != name]
        path = random.choice(sorted({path for path, _ in sectors}))
        offset = random.choice([offset for other, offset in sectors if other == path])
        self.say(f"garble at {offset}", [str(path.relative_to(self.cluster.folder))])
        return path, offset

    def garbled_sector(self):
        self.expose(self.a_keeper(), lambda name: garble(*self.pick_sector(name)))

    def unreadable_sector(self):
        """Reading it gives EIO until it is written again."""
        with contextlib.ExitStack() as until_mended:
            def harm(name):
                path, offset = self.pick_sector(name)
                garble(path, offset)
                # Kept open, so that no new file gets its inode.
                file = os.fstat(until_mended.enter_context(open(path, "rb")).fileno())
                until_mended.enter_context(self.cluster.hooks.ordering([name], bad_device=file.st_dev, bad_offset=offset, bad_inode=file.st_ino))

            self.expose(self.a_keeper(), harm)

    def garbled_last_votes(self):
        """Everything dies, and a sector that one acceptor wrote last is garbled. Its partners in the last votes come back late.

        No disk was rolled back, so the operator may vouch for those that run. A damaged disk must be noticed all the same.
        A plain word would wait for the partners, and so hide whether it was."""
        cluster, grid = self.cluster, self.cluster.status["grid"]
        column = random.choice(grid["columns"])
        victim, *rest = self.say("garbled, late, absent", random.sample(column, len(column)))
        late, absent = rest[:grid["write_quorum"] - 1], rest[grid["write_quorum"] - 1:]
        cluster.kill(absent)
        linger()
        before = self.while_frozen(victim, lambda name: sectors_of(cluster.folder / name))
        time.sleep(random.uniform(0.3, 1))
        cluster.kill(list(cluster.processes))
        written = [place for place, sector in sectors_of(cluster.folder / victim).items() if before.get(place) != sector]
        if written:
            newest = max(written, key=lambda place: (place[0].stat().st_mtime_ns, place[1]))
            path, offset = random.choice([newest, newest, random.choice(written)])
            garble(path, offset)
            self.say(f"garble at {offset}", [str(path.relative_to(cluster.folder))])
        for name in cluster.nodes.keys() - late:
            cluster.start(name)
        time.sleep(2)
        for name in set(sum(grid["columns"], [])).difference(late):
            self.say(f"vouching ended with {cluster.program.run('vouch', '--only-copy', name).returncode}", [name])
        time.sleep(3)
        for name in late:
            cluster.start(name)

    def restart_on_full_disks(self):
        """The power fails while the acceptors' disks are full. They get room only after they have restarted."""
        cluster, acceptors = self.cluster, self.cluster.named("acceptor")
        for name in acceptors:
            cluster.disks[name].fill()
        linger()
        self.reboot(acceptors, loses_power=True)
        time.sleep(3)
        for name in acceptors:
            cluster.disks[name].make_room()
        self.start_those_that_ended(acceptors, "starts on a full disk")

    def start_those_that_ended(self, names, promise):
        for name in names:
            if self.cluster.processes[name].poll() is not None:
                self.trouble(f"{name} ended by itself: {self.cluster.last_words(name)}", promise)
                self.cluster.start(name)

    def raise_quorum(self):
        """The log is trimmed while a replica is down, and the grid grows to five rows. If that succeeds, two disks may go."""
        cluster, (absent, *peers) = self.cluster, self.a_shard()
        spares = [f"spare-{self.recorder.now():.0f}-{n}" for n in range(2)]
        if not all(self.order("member", "add", "acceptor", "--name", name) and self.recovers("adding a spare") for name in spares):
            return
        cluster.kill(self.say("kill", [absent]))
        time.sleep(4)
        reshape = cluster.program.run("grid", "reshape", "5x1", "--force", "--timeout", 10)
        self.say(f"reshaping ended with {reshape.returncode}", reshape.stderr)
        if reshape.returncode == 0:
            cluster.kill(self.say("kill and wipe", peers[:2]))
            for name in peers[:2]:
                cluster.wipe(name)
                cluster.start(name)
        cluster.start(absent)
        if not self.recovers("raising the quorum"):
            return
        if len(cluster.status["grid"]["columns"][0]) == 5:
            self.order("grid", "reshape", "3x1", "--force")
        cluster.look()
        for name in set(cluster.named("acceptor")).difference(*cluster.status["grid"]["columns"]):
            self.order("member", "remove", name)
