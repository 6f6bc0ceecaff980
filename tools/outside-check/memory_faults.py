"""A bit that flips in a replica's memory. It is in an entry, so the replica must not answer wrongly, before `gridlog verify` or after it."""

import contextlib
import random
import re
import signal
from pathlib import Path

from disk_faults import DiskFaults
from forgery import wire
from program import Pipe

PROMISE = "verify finds bad memory"
# So many that no other bytes in memory are the same by chance.
SIZE_BITS = 47
VERIFY_SECONDS = 60


def replace_in_memory(pid, old, new):
    """Changes every copy in a frozen process's private memory."""
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory, open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pages:
        for start, end in re.findall(r"^(\w+)-(\w+) rw-p", Path(f"/proc/{pid}/maps").read_text(), re.M):
            start, end = int(start, 16), int(end, 16)
            pages.seek(start // 4096 * 8)
            is_present = bytes(flags >> 7 for flags in pages.read((end - start) // 4096 * 8)[7::8])
            for resident in re.finditer(b"\x01+", is_present):
                at = memory.seek(start + resident.start() * 4096)
                for found in re.finditer(re.escape(old), memory.read(len(resident[0]) * 4096)):
                    memory.seek(at + found.start())
                    memory.write(new)


class MemoryFaults(DiskFaults):
    def size_according_to(self, replica, path):
        """None if the replica does not answer."""
        peers = self.peers(replica)
        self.cluster.send(peers, signal.SIGSTOP)
        with contextlib.closing(Pipe(self.cluster.program, self.recorder, 3)) as pipe:
            answer = pipe.call("altered", "stat", path=path)
        self.cluster.send(peers, signal.SIGCONT)
        return answer.get("size")

    def alter_memory(self):
        """The size of a file that nobody writes changes in one replica. The replica is then rebuilt as the manual says."""
        cluster, volume = self.cluster, f"/once-altered-{self.recorder.now():.2f}"
        path, size = f"{volume}/file", random.getrandbits(SIZE_BITS) | 1 << SIZE_BITS - 1
        self.probe.insist("setup", "mkdir", path=volume)
        self.probe.insist("setup", "create", path=path, size=size)
        shard = random.choice(self.shards())
        if not (self.order("volume", "move", volume, shard) and self.recovers("a move")):
            return
        victim = random.choice(self.replicas_of(shard))
        alarms = lambda: (cluster.folder / f"{victim}.log").read_text().count("altered in memory")
        earlier_alarms = alarms()
        self.while_frozen(victim, lambda name: replace_in_memory(cluster.processes[name].pid, wire().var(size), wire().var(size ^ 1)))
        before = self.size_according_to(victim, path)
        cluster.wait_until_whole(5)
        verdict = cluster.program.run("verify", "--timeout", VERIFY_SECONDS)
        after = self.size_according_to(victim, path)
        self.recorder.note("altered", name=victim, size=size, alarms=alarms() - earlier_alarms, before=before, after=after, status=verdict.returncode, said=verdict.stdout + verdict.stderr)
        cluster.kill([victim])
        cluster.diverged.discard(victim)
        cluster.wipe(victim)
        cluster.start(victim)


def check_altered_memory(history):
    """The read that meets the altered entry makes the replica mend itself, so `verify` may pass."""
    notes = history.notes("altered")
    is_wrong = lambda note, when: note[when] not in (None, note["size"])
    for note in notes:
        if is_wrong(note, "before"):
            yield PROMISE, f"at {note['t']:.1f}: {note['name']} gave a size of {note['before']} for {note['size']}, and `gridlog verify` then said: {note['said']}"
        elif is_wrong(note, "after"):
            yield PROMISE, f"at {note['t']:.1f}: {note['name']} still gave a size of {note['after']} for {note['size']} after `gridlog verify` had said: {note['said']}"
    if any(note["what"] == "alter_memory" for note in history.notes("fault")) and not any(note["alarms"] for note in notes):
        yield "untried", "no replica logged that its state had been altered, so the flips may have missed it"
