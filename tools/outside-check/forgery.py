"""A thief with a sidecar's or a removed node's key, who sends what only servers may. It needs TLS.

It knows the wire format, by way of the fault suite's `wire.py`. The harm shows in the clients'
record. Two things show that the forgeries are well formed: a sidecar's lawful question must be answered, and `--steal-server-keys` must fail.
"""

import contextlib
import functools
import importlib.util
import random
import socket
import ssl
import struct
import threading
import time
from pathlib import Path

from faults import linger
from key_faults import PROMISE, KeyFaults
from program import Pipe

ROOT = Path(__file__).resolve().parents[2]
BATCHER, LEADER, PROXY, ACCEPTOR, REPLICA, UNBATCHER, FOUND, MEMBERSHIP, HELLO = range(9)
KINDS = 16
# A member sidecar may submit batches and reads, and so change any file. The thief in forged_batches.py does that with care.
SIDECARS_WORK = [(PROXY, 0), (REPLICA, 2)]
# An answer carries its question's ticket, by which the thief knows it.
LAWFUL_TICKET, FORBIDDEN_TICKET = 0x1A2B3C4D5E6F7081, 0x2B3C4D5E6F708192
FAR = 1 << 30


@functools.cache
def wire():
    spec = importlib.util.spec_from_file_location("wire", ROOT / "tools/fault-suite/harness/wire.py")
    module = importlib.util.module_from_spec(spec)
    with contextlib.chdir(ROOT):
        spec.loader.exec_module(module)
    return module


class Thief:
    def __init__(self, cluster, name, certs):
        self.cluster, self.name, self.certs, self.heard, self.sent = cluster, name, certs, set(), 0
        self.done, self.threads = threading.Event(), []
        self.address, self.id = cluster.nodes[name]["address"], cluster.nodes[name]["id"]

    def forgeries(self, members, slot):
        """Each would do harm if a server sent it."""
        var, blob, epoch = wire().var, wire().blob, members.epoch
        ballot = var(epoch, FAR, self.id) + struct.pack("<Q", 7)
        no_op = ballot + var(0, 0, 0, 0)
        yield from (var(REPLICA, 0, epoch, slot + ahead) + no_op + var(slot + ahead) for ahead in range(1, 300))  # Chosen
        yield from (var(ACCEPTOR, 5, slot + ahead) + ballot + no_op + var(0, 0) for ahead in range(1, 20))  # Accept
        yield var(PROXY, 2, slot + 100) + ballot + no_op + var(0, 0)  # Propose
        yield var(ACCEPTOR, 6, FAR, FAR)  # Progress, which trims the log
        yield var(LEADER, 9, FAR, 0)  # Checkpointed
        yield var(LEADER, 3) + ballot  # Fenced
        yield var(PROXY, 4) + ballot
        yield var(REPLICA, 1, FAR)  # Committed
        yield var(ACCEPTOR, 0, FORBIDDEN_TICKET, 0)  # Probe
        yield var(ACCEPTOR, 9, REPLICA, FORBIDDEN_TICKET, 0, FAR)  # List
        yield var(ACCEPTOR, 10, BATCHER, FORBIDDEN_TICKET, 1, slot, 0)  # Fetch
        yield var(REPLICA, 7, FORBIDDEN_TICKET, 3)  # A question for the checkpoint
        members.epoch, members.next_id = epoch + 1000, members.next_id + 100
        members.members[members.next_id - 1] = blob("forged") + blob("127.0.0.1:9") + blob("127.0.0.1:10") + var(0, 1, PROXY, 0)
        yield var(MEMBERSHIP) + members.encode()

    def noise(self, slot):
        """A message of any kind, with fields that are often of the right size and now and then extreme."""
        while (kind := (random.randrange(KINDS), random.randrange(KINDS))) in SIDECARS_WORK:
            pass
        return wire().var(*kind, *random.choices([0, 0, 0, 1, 1, 2, slot, FAR, 2**32 - 1, 2**63, 2**64 - 1], k=random.randrange(12)))

    def attack(self, node, claims):
        """Connects again and again, since a node hangs up on a malformed message."""
        var = wire().var
        while not self.done.wait(0.1):
            with contextlib.suppress(OSError, wire().Refused), contextlib.ExitStack() as lines:
                callee = wire().Line(node["address"], self.certs, self.name)
                lines.enter_context(callee.socket)
                members = callee.membership()
                link = wire().Line(node["address"], self.certs, self.name, random.choice(claims(members)), callee)
                lines.enter_context(link.socket)
                head, slot = members.log + var(members.epoch), self.slot()
                lawful = head + var(ACCEPTOR, 8, LAWFUL_TICKET)
                forged = list(self.forgeries(members, slot))
                # Half of the time, each hides behind a lawful message in the same frame.
                cover = random.choice([b"", head + var(HELLO)])
                frames = [lawful, *(cover + head + message for message in forged), lawful]
                for frame in [*frames, *(head + self.noise(slot) for _ in range(5))]:
                    link.send(frame)
                    self.sent += 1
                link.socket.settimeout(0.1)
                self.listen_to(link.socket)

    def slot(self):
        return max((node.get("acceptor") or {}).get("watermark", 0) for node in self.cluster.nodes.values())

    def listen_to(self, connection):
        while data := connection.recv(1 << 20):
            self.heard |= {ticket for ticket in (LAWFUL_TICKET, FORBIDDEN_TICKET) if wire().var(ticket) in data}
            if self.done.is_set():
                return

    def take_calls(self, server, identity):
        """Nodes answer on connections of their own, to the address of the node that the key was stolen from."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(f"{self.certs}/{self.name}.pem")
        reply = wire().handshake(identity)

        def take(plain):
            with contextlib.suppress(OSError), context.wrap_socket(plain, server_side=True) as call:
                call.sendall(reply)
                self.listen_to(call)

        with server:
            server.settimeout(0.2)
            while not self.done.is_set():
                with contextlib.suppress(TimeoutError):
                    self.spawn(take, server.accept()[0])

    def spawn(self, target, *args):
        threading.Thread(target=target, args=args, daemon=True).start()

    @contextlib.contextmanager
    def at_work(self, claims):
        nodes = [node for name, node in self.cluster.nodes.items() if name != self.name]
        line, (host, port) = wire().Line(nodes[0]["address"], self.certs, self.name), self.address.split(":")
        line.socket.close()
        identity = wire().var(0, line.cluster) + line.machine + wire().var(line.genesis, self.id)
        listener = threading.Thread(target=self.take_calls, args=(socket.create_server((host, int(port))), identity), daemon=True)
        listener.start()
        for node in nodes:
            self.spawn(self.attack, node, claims)
        try:
            yield
        finally:
            self.done.set()
            listener.join()


class ForgeryFaults(KeyFaults):
    steals_server_keys = False

    def forge(self, thief, program, claims, is_member):
        """The thief goes on while nodes restart, and the cluster must serve all the while."""
        cluster = self.cluster
        with thief.at_work(claims):
            for _ in range(10):
                cluster.look()
                time.sleep(0.1)
            with contextlib.closing(Pipe(program, self.recorder, 1)) as pipe:
                self.try_key(program, pipe)
            self.must_serve_slowly(f"forged messages from {thief.name}", "serves beside a thief")
            self.restart([random.choice([self.leader(), *cluster.named("acceptor"), *cluster.named("replica")])])
            linger()
            self.must_serve_slowly(f"forged messages from {thief.name}, and a restart", "serves beside a thief")
        self.recorder.note("forged", name=thief.name, is_member=is_member, frames=thief.sent, was_heard=LAWFUL_TICKET in thief.heard,
                           was_answered=FORBIDDEN_TICKET in thief.heard, was_obeyed="forged" in cluster.look())

    def name_the_log(self):
        """A message must name the log, which the first membership does not tell."""
        if not self.cluster.status["epoch"]:
            self.order("settings", "set", "session-ttl", "91s")

    def forge_as_sidecar(self):
        """The thief takes the place of a sidecar that is still a member. It also tries the IDs of servers."""
        cluster = self.cluster
        self.name_the_log()
        name = random.choice(cluster.named("proxy" if self.steals_server_keys else "sidecar"))
        program = self.steal(name)
        thief = Thief(cluster, name, Path(program.config).with_name("certs"))
        cluster.kill(self.say("take the place of", [name]))
        self.forge(thief, program, lambda members: [thief.id] * 4 + [random.choice(list(members.members))], is_member=True)
        cluster.start(name)

    def forge_as_removed(self):
        """A server or a sidecar has been replaced. The thief claims its ID, a member's, or the one that the next member will get."""
        cluster = self.cluster
        seated = sum(cluster.status["grid"]["columns"], [])
        name = random.choice([random.choice(seated), *(random.choice(cluster.named(role)) for role in ("leader", "proxy", "replica", "sidecar"))])
        program = self.steal(name)
        thief = Thief(cluster, name, Path(program.config).with_name("certs"))
        cluster.kill([name])
        if not self.replace_unrevoked(name):
            return cluster.start(name)
        if self.recovers("a replacement"):
            self.forge(thief, program, lambda members: [thief.id, members.next_id, random.choice(list(members.members))], is_member=False)
        self.revoke(name)


def check_forgeries(history):
    for note in history.notes("forged"):
        if note["was_answered"] or note["was_obeyed"]:
            yield PROMISE, f"at {note['t']:.1f}: a node {'obeyed' if note['was_obeyed'] else 'answered'} what {note['name']} had no right to send"
        if note["was_heard"] and not note["is_member"]:
            yield PROMISE, f"at {note['t']:.1f}: an acceptor gave the removed {note['name']} a watermark"
        if not note["frames"] or note["is_member"] and not note["was_heard"]:
            yield "untried", f"at {note['t']:.1f}: no node took the messages of {note['name']}, so their format may be out of date"
