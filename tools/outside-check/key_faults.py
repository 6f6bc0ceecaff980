"""Keys that have been withdrawn, in the hands of somebody who goes on using them. They need TLS.

The thief has only the program. Forged messages would tie this check to the wire format.
"""

import contextlib
import random
import shutil
import time
from dataclasses import replace

from faults import Faults, linger
from history import DOUBTS, REFUSALS
from program import Pipe

PROMISE = "withdrawn keys"
# Nodes read the folder of certificates every second. This allows for a busy machine.
NOTICE_SECONDS = 5


class KeyFaults(Faults):
    def steal(self, name):
        """The program as the thief has it, with its own copy of the key and of the authority's certificate."""
        cluster, folder = self.cluster, self.cluster.folder / f"thief-of-{name}"
        (folder / "certs").mkdir(parents=True)
        for file in ("ca.pem", f"{name}.pem"):
            shutil.copy(cluster.folder / "certs" / file, folder / "certs")
        return replace(cluster.program, config=shutil.copy(cluster.program.config, folder), tenant=name)

    def try_key(self, thief, pipe):
        """Each attempt would change a register that other clients judge, had it any effect."""
        register = random.choice(self.places.registers)
        pipe.call("withdrawn", "stat", path=register)
        pipe.call("withdrawn", "delete", path=f"{register}-missing")
        for command in (["create", f"{self.places.volumes[1]}/once-stolen"], ["backup", "--to", f"{thief.config}.backup"], ["settings", "set", "session-ttl", "90s"]):
            said = thief.run(*command, "--timeout", 1)
            self.recorder.note("withdrawn", name=thief.tenant, command=command[0], status=said.returncode)

    def revoke(self, name):
        said = self.cluster.program.run("certs", "revoke", name)
        self.cluster.share_authority()
        if said.returncode != 0:
            self.trouble(f"the key of {name} cannot be revoked: {said.stderr.splitlines()[0]}", PROMISE)
        return said.returncode == 0

    def revoked_key(self):
        """A client's or an administrator's key is revoked while it has a connection open. Then some nodes restart."""
        name, cluster = f"former-{self.recorder.now():.0f}", self.cluster
        cluster.program.run("certs", *random.choice([["client", name, "--all-volumes"], ["admin", name]])).check_returncode()
        thief = self.steal(name)
        with contextlib.closing(Pipe(thief, self.recorder, 1)) as pipe:
            pipe.insist("setup", "set_attr", path=f"{self.places.volumes[1]}/once-missing")
            if self.revoke(name):
                time.sleep(NOTICE_SECONDS)
                self.try_key(thief, pipe)
                self.restart(cluster.named("batcher"))
                linger()
                self.try_key(thief, pipe)

    def removed_key(self):
        """A removed node starts again from a folder in which it is still a member, and its key is also tried as a client's."""
        cluster = self.cluster
        seated = sum(cluster.status["grid"]["columns"], [])
        name = random.choice([random.choice(seated), *(random.choice(cluster.named(role)) for role in ("leader", "proxy", "replica"))])
        thief = self.steal(name)
        cluster.kill([name])
        if not self.order("member", "replace", name):
            return cluster.start(name)
        if random.random() < 0.5:
            self.revoke(name)
        cluster.start(self.say("start although removed", [name])[0])
        with contextlib.closing(Pipe(thief, self.recorder, 1)) as pipe:
            self.try_key(thief, pipe)
        self.must_serve(f"the removed {name}")
        if name in cluster.look():
            self.trouble(f"the removed {name} is a member again", PROMISE)


def check_withdrawn_keys(history):
    for call in history.of("withdrawn"):
        if call.error not in {"denied"} | REFUSALS | DOUBTS:
            yield PROMISE, f"{call}\n  was answered, although its key had been withdrawn"
    for note in history.notes("withdrawn"):
        if note["status"] == 0:
            yield PROMISE, f"at {note['t']:.1f}: `gridlog {note['command']}` succeeded with the withdrawn key of {note['name']}"
