"""Keys that have been withdrawn, in the hands of somebody who goes on using them. They need TLS.

The thief has only the program. The one in forgery.py has more.
"""

import contextlib
import os
import random
import shutil
import time
from dataclasses import replace
from pathlib import Path

from faults import RECOVERY_SECONDS, Faults, linger
from history import DOUBTS, REFUSALS
from program import Pipe

PROMISE = "withdrawn keys"
# Nodes read the folder of certificates every second. This allows for a busy machine.
NOTICE_SECONDS = 5
# Nobody else sets this. To ask for the value that a setting has takes no right.
THIEFS_TTL_SECONDS = 123


def put_in_place(path, text):
    """By a rename, and with the owner and the mode of the file that it replaces."""
    draft, old = path.with_suffix(".draft"), path.stat()
    draft.write_text(text)
    os.chown(draft, old.st_uid, old.st_gid)
    draft.chmod(old.st_mode)
    draft.rename(path)


class KeyFaults(Faults):
    def steal(self, name):
        """The program as the thief has it, with its own copy of the key and of the authority's certificate."""
        cluster, folder = self.cluster, self.cluster.folder / f"thief-of-{name}-{self.recorder.now():.0f}"
        (folder / "certs").mkdir(parents=True)
        for file in ("ca.pem", f"{name}.pem"):
            shutil.copy(cluster.folder / "certs" / file, folder / "certs")
        return replace(cluster.program, config=shutil.copy(cluster.program.config, folder), tenant=name)

    def replace_unrevoked(self, name):
        """Gives the order from a machine whose ca.pem is copied nowhere."""
        return self.order("member", "replace", name, program=self.steal("admin"))

    def try_key(self, thief, pipe):
        """Each attempt would change a register that other clients judge, had it any effect."""
        register = random.choice(self.places.registers)
        pipe.call("withdrawn", "stat", path=register)
        pipe.call("withdrawn", "delete", path=f"{register}-missing")
        stolen, limit = f"{self.places.volumes[1]}/once-stolen", ["--timeout", 1]
        for command in (["create", stolen, *limit], ["backup", "--to", f"{thief.config}.backup", *limit],
                        ["settings", "set", "session-ttl", f"{THIEFS_TTL_SECONDS}s", *limit], ["vouch", self.cluster.named("acceptor")[0]]):
            said = thief.run(*command)
            self.recorder.note("withdrawn", name=thief.tenant, command=command[0], status=said.returncode, is_misspelt="--help" in said.stderr)
        # A command that failed may have taken effect all the same.
        self.cluster.look()
        if self.probe.insist("setup", "stat", path=stolen)["ok"] or self.cluster.status["settings"]["session_ttl_ms"] == THIEFS_TTL_SECONDS * 1000:
            self.trouble(f"the key of {thief.tenant} made a file or changed a setting", PROMISE)

    def revoke(self, name):
        said = self.cluster.program.run("certs", "revoke", name)
        self.cluster.share_authority()
        if said.returncode != 0:
            self.trouble(f"the key of {name} cannot be revoked: {said.stderr.splitlines()[0]}", PROMISE)
        return said.returncode == 0

    def renew_certificates(self):
        cluster = self.cluster
        cluster.program.run("certs", "renew").check_returncode()
        cluster.share_authority()
        for name in cluster.processes:
            cluster.hand_over_key(name)

    def revoked_key(self):
        """A client's or an administrator's key is revoked while it has a connection open. Then some nodes restart, perhaps after a renewal."""
        name, cluster = f"former-{self.recorder.now():.0f}", self.cluster
        cluster.program.run("certs", *random.choice([["client", name, "--all-volumes"], ["admin", name]])).check_returncode()
        thief = self.steal(name)
        with contextlib.closing(Pipe(thief, self.recorder, 1)) as pipe:
            pipe.insist("setup", "set_attr", path=f"{self.places.volumes[1]}/once-missing")
            if self.revoke(name):
                time.sleep(NOTICE_SECONDS)
                self.try_key(thief, pipe)
                if random.random() < 0.5:
                    self.renew_certificates()
                self.restart(cluster.named("batcher"))
                linger()
                self.try_key(thief, pipe)

    def replace_authority(self):
        """The three documented steps, with restarts in between. A key of the old authority must then open no connection."""
        cluster, name = self.cluster, f"outdated-{self.recorder.now():.0f}"
        certs, new = cluster.folder / "certs", cluster.folder / f"authority-after-{name}"
        cluster.program.run("certs", "admin", name).check_returncode()
        thief = self.steal(name)
        (certs / f"{name}.pem").unlink()
        thief.run("stat", "/", "--timeout", RECOVERY_SECONDS).check_returncode()
        for holder in [[], ["gateway"], *(["--force", "node", node] for node in cluster.processes)]:
            cluster.program.run("certs", "--dir", new, *holder).check_returncode()
        old_authority, new_authority = ((folder / "ca.pem").read_text() for folder in (certs, new))

        def step(files):
            for file, text in files.items():
                put_in_place(certs / file, text)
            time.sleep(NOTICE_SECONDS)
            self.restart(self.some(1))
            return self.recovers("a step to a new authority")

        (Path(thief.config).parent / "certs/ca.pem").write_text(old_authority + new_authority)
        holders = {f"{holder}.pem" for holder in [*cluster.processes, "admin", "gateway"]} | {"ca.key"}
        revoked = "".join(line for line in old_authority.splitlines(True) if line.startswith("revoked:"))
        steps = [{"ca.pem": old_authority + new_authority}, {file: (new / file).read_text() for file in holders}, {"ca.pem": new_authority + revoked}]
        is_done = all(map(step, steps))
        if self.gateways:
            self.gateways.dial_again()
        if is_done:
            with contextlib.closing(Pipe(thief, self.recorder, 1)) as pipe:
                self.try_key(thief, pipe)

    def removed_key(self):
        """A removed node starts again from a folder in which it is still a member, and its key is also tried as a client's."""
        cluster = self.cluster
        seated = sum(cluster.status["grid"]["columns"], [])
        name = random.choice([random.choice(seated), *(random.choice(cluster.named(role)) for role in ("leader", "proxy", "replica"))])
        thief = self.steal(name)
        cluster.kill([name])
        if not self.replace_unrevoked(name):
            return cluster.start(name)
        if random.random() < 0.5:
            self.revoke(name)
        cluster.start(self.say("start although removed", [name])[0])
        with contextlib.closing(Pipe(thief, self.recorder, 1)) as pipe:
            self.try_key(thief, pipe)
        self.must_serve(f"the removed {name}")
        if name in cluster.look():
            self.trouble(f"the removed {name} is a member again", PROMISE)
        self.revoke(name)


def check_withdrawn_keys(history):
    for call in history.of("withdrawn"):
        if call.error not in {"denied"} | REFUSALS | DOUBTS:
            yield PROMISE, f"{call}\n  was answered, although its key had been withdrawn"
    for note in history.notes("withdrawn"):
        if note["status"] == 0:
            yield PROMISE, f"at {note['t']:.1f}: `gridlog {note['command']}` succeeded with the withdrawn key of {note['name']}"
        if note.get("is_misspelt"):
            yield "untried", f"the thief's `gridlog {note['command']}` had a bad command line, and so could not have succeeded"
