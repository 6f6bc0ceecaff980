"""A thief with a member sidecar's key, who submits batches that no batcher would build. It needs TLS.

Such a key may change any file, so the thief keeps to a session and two volumes of its own, and the other clients' record can still be
judged. No node may crash, the replicas must agree, backups must restore, and no two files may share an ID.
"""

import contextlib
import itertools
import random
import struct
import time

from faults import linger
from forgery import PROXY, ForgeryFaults, Thief, wire
from history import grouped
from key_faults import PROMISE
from workloads import read_pages

VOLUMES = ["forged-a", "forged-b"]
SUBMIT, ADDRESSED = 0, 1 << 16
MKDIR, CREATE, DELETE, RENAME, LEASE, QUOTA, STAT, IMPORT, SPLIT, TRANSFER, MERGE = 0, 1, 3, 4, 5, 8, 9, 12, 13, 14, 15
EXTREMES = [0, 1, 2, 127, 2**16 - 1, 2**32 - 1, 2**64 - 1]


def mostly(usual, odd=EXTREMES):
    return usual if random.random() < 0.97 else random.choice(odd)


class BatchThief(Thief):
    def __init__(self, cluster, name, certs, client):
        super().__init__(cluster, name, certs)
        self.client, self.seqs, self.principal = client, itertools.count(1), wire().xxh3(b"gridlog:admin:admin")
        self.homes = [wire().partition_of(volume) for volume in VOLUMES]
        self.reply_to = wire().var(self.id) + bytes(8) + wire().var(0)

    def command(self):
        """An operation on a few names, so that they meet, with the partitions that it needs."""
        var, blob = wire().var, wire().blob
        own, other = random.choices(range(len(VOLUMES)), k=2)
        path, to = (blob("/".join(["", VOLUMES[n], *random.choices("abcd", k=random.randint(1, 3))])) for n in (own, other))
        partition = random.choice([0, *self.homes, random.randrange(1 << 16)])
        return random.choice([
            *[(var(MKDIR) + path + var(0, 0), [own])] * 4, (var(CREATE) + path + var(1, mostly(10), 0, 0), [own]), (var(DELETE) + path + var(0, 0), [own]),
            (var(RENAME) + path + to + var(1, 0, 0), [own, other]), (var(LEASE) + path + var(mostly(50)), [own]),
            (var(QUOTA) + path + var(1, mostly(9), 0), [own]), (var(IMPORT) + path + var(mostly(3)) + blob(random.randbytes(20)), [own]),
            (var(SPLIT) + path + var(mostly(100)), [own]), (var(MERGE) + path, [own]),
            (var(TRANSFER) + path + blob("b") + var(0, partition), [own, other])])

    def record(self, epoch, offset, slot):
        """Gives a record for a shard's slice, and one for all shards. One of the two is empty."""
        var, blob, seq = wire().var, wire().blob, next(self.seqs)
        command, volumes = self.command()
        partitions = [mostly(self.homes[n], [0, 1, *self.homes]) for n in dict.fromkeys(volumes)]
        partitions += random.choice([[]] * 9 + [[0], self.homes, random.sample(range(1 << 16), 40)])
        floor, width = mostly(max(1, seq - 50), [0, seq, seq + 1]), mostly(1, [len(command), *EXTREMES])
        whole = self.reply_to + var(self.principal, self.client, seq, floor, width) + blob(command)
        if random.random() < 0.1:
            return b"", mostly(random.choice([
                var(5, partitions[0], self.id) + whole,  # A command for a partition that is moving
                var(10, self.principal, self.client, seq + 1, partitions[0]),  # A reservation
                var(1, self.principal, self.client, floor), var(0) + self.reply_to + var(mostly(self.id), 7),  # A renewal, and a new session
            ]), [var(7) + blob(random.randbytes(9)), var(11, 0, 0), var(13, slot, partitions[0], 2**63)])  # What only replicas report
        if len(partitions) == 1 and random.random() < 0.8:
            sender = var(self.id) + bytes(8) + var(self.principal, self.client, floor)
            return var(partitions[0]) + blob(sender) + blob(var(0, seq, offset, width)) + blob(command), b""
        listed = var(len(partitions), *partitions)
        read = var(4) + listed + var(self.principal) + self.reply_to + blob(var(STAT) + blob("/" + VOLUMES[0]))
        votes = [var(1, slot, self.client, 0, 0) + blob(random.randbytes(9)), var(2, slot), var(3) + listed + var(1) + blob(random.randbytes(9))]
        body = mostly(random.choice([var(0) + listed + whole] * 5 + [read]), votes)
        recipients = struct.pack(f"<{len(partitions)}H", *partitions)
        return var(ADDRESSED) + blob(mostly(recipients, [b"", b"\0\0"])) + blob(var(offset, mostly(epoch, [0, epoch + 1]))) + blob(body), b""

    def batch(self, epoch):
        """Each record goes to any shard, and offsets may repeat or fall."""
        var, blob, nodes = wire().var, wire().blob, self.cluster.nodes.values()
        replicas = grouped((node for node in nodes if "replica" in node["roles"]), lambda node: node["shard"])
        count = random.randint(1, 8)
        offsets = random.choice([range(count), range(count), [0] * count, range(count, 0, -1), [mostly(n) for n in range(count)]])
        records = [(random.choice(list(replicas)), *self.record(epoch, offset, self.slot())) for offset in offsets]
        slices = sorted(grouped(records, lambda record: record[0]).items())
        return var(mostly(count), mostly(0)) + blob(b"".join(broadcast for *_, broadcast in records)) + var(len(slices)) + b"".join(
            var(shard, mostly(replicas[shard][0]["id"])) + blob(b"".join(own for _, own, _ in group)) for shard, group in slices)

    def attack(self, node, _claims):
        while "proxy" in node["roles"] and not self.done.wait(0.02):
            with contextlib.suppress(OSError, wire().Refused), contextlib.ExitStack() as lines:
                callee = wire().Line(node["address"], self.certs, self.name)
                lines.enter_context(callee.socket)
                members = callee.membership()
                link = wire().Line(node["address"], self.certs, self.name, self.id, callee)
                lines.enter_context(link.socket)
                link.send(wire().introduction(members, self.certs, "admin", self.name))
                while not self.done.wait(0.005):
                    link.send(members.log + wire().var(members.epoch, PROXY, SUBMIT, random.getrandbits(60)) + self.batch(members.epoch))
                    self.sent += 1


class BatchFaults(ForgeryFaults):
    def forge_batches(self):
        """A node restarts meanwhile. Afterwards every replica replays what was logged, and a backup is taken."""
        cluster, name = self.cluster, random.choice(self.cluster.named("sidecar"))
        self.name_the_log()
        for volume in VOLUMES:
            self.probe.insist("setup", "mkdir", path=f"/{volume}")
        before = self.forged_ids()
        thief = BatchThief(cluster, name, cluster.folder / "certs", self.probe.insist("setup", "open_session")["client"])
        cluster.kill(self.say("take the place of", [name]))
        with thief.at_work(None):
            time.sleep(3)
            self.restart([random.choice([self.leader(), *cluster.named("proxy"), *cluster.named("replica")])])
            linger()
        cluster.start(name)
        self.must_serve_slowly(f"forged batches from {name} over", "serves beside a thief")
        self.restart(cluster.named("replica"))
        if self.recovers("forged batches"):
            ids = self.forged_ids()
            self.recorder.note("forged-batches", batches=thief.sent, ids=ids, new=len(set(ids).difference(before)))
            self.take_backup()

    def forged_ids(self):
        ids, folders = [], [f"/{volume}" for volume in VOLUMES]

        def ask(_work, op, **fields):
            page = self.probe.insist("setup", op, **fields)
            ids.extend(entry["id"] for entry in page.get("entries", []))
            folders.extend(f"{fields['path']}/{entry['name']}" for entry in page.get("entries", []) if entry["kind"] != "file")
            return page

        while folders:
            read_pages(ask, None, folders.pop())
        return ids


def check_forged_batches(history):
    given = {call.ans["id"] for call in history.calls if call.ok and call.op in ("create", "mkdir")}
    for note in history.notes("forged-batches"):
        if len(set(note["ids"])) < len(note["ids"]) or given.intersection(note["ids"]):
            yield PROMISE, f"at {note['t']:.1f}: forged batches gave two files one ID"
    if history.notes("forged-batches") and not any(note["new"] for note in history.notes("forged-batches")):
        yield "untried", "no command of a forged batch ran, so their format may be out of date"
