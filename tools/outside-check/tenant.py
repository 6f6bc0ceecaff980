"""A greedy tenant beside the recorded clients, and the judging of what it may cost them.

It has a certificate for two volumes. Only its attempts on what belongs to others are recorded call
by call. Of the rest, the record has the number of each kind of answer.
"""

import collections
import contextlib
import itertools
import json
import random
import subprocess
import threading
import time

from history import DOUBTS, REFUSALS
from program import Pipe

NAME = "greedy"
VOLUMES = ["/greedy-0", "/greedy-1"]
MEMORY_LIMIT_MIB = 64
NAMES_PER_IMPORT = 200_000
# No node has more client connections than this in a run.
CONNECTIONS = 128


def most_resident_mib(roles):
    """The sum in docs/security.md, for one hostile tenant."""
    replica = MEMORY_LIMIT_MIB + max(3 / 7 * MEMORY_LIMIT_MIB, 128)
    buffers = 128 if {"batcher", "unbatcher"} & set(roles) else 8
    return sum(replica if role == "replica" else 128 for role in roles) + buffers + CONNECTIONS * 48 / 1024


class GreedyTenant:
    def __init__(self, cluster, recording):
        cluster.program.run("certs", "client", NAME, *(f"--volume={volume[1:]}" for volume in VOLUMES)).check_returncode()
        self.program, self.folder = cluster.program.of_tenant(NAME), cluster.folder
        self.recorder, self.places = recording.recorder, recording.places
        self.victim = recording.pipe.insist("setup", "open_session")["client"]
        for volume in VOLUMES:
            self.program.run("mkdir", volume).check_returncode()
        self.answers, self.done = collections.Counter(), threading.Event()
        attacks = [self.hoard_sessions] * 3 + [self.hoard_results, self.lengthen_names, self.list_pages, self.trespass]
        attacks += [self.cross_volumes] * 4 + [self.fill]
        self.threads = [threading.Thread(target=self.run, args=(attack,), daemon=True) for attack in attacks]
        self.watch = self.program.spawn("watch", VOLUMES[0], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for thread in self.threads:
            thread.start()

    def run(self, attack):
        try:
            with contextlib.closing(Pipe(self.program, self.recorder, 1)) as pipe:
                # The pipe's own session is opened now, while the tenant may still have one.
                self.ask(pipe, "set_attr", path=f"{VOLUMES[0]}/missing")
                while not self.done.is_set():
                    attack(pipe)
        except Exception as error:
            self.recorder.note("trouble", what=f"the greedy tenant's {attack.__name__} failed: {error!r}")

    def finish(self):
        self.done.set()
        self.watch.kill()
        for thread in self.threads:
            thread.join()
        self.watch.wait()
        self.recorder.note("greedy", answers=self.answers)

    def ask(self, pipe, op, **fields):
        answer = pipe.exchange({"op": op, **fields})
        is_share = op == "open_session" and answer.get("error") == "overloaded" and "sessions" in answer["message"]
        self.answers[f"{op} {'beyond its share' if is_share else answer.get('error', 'ok')}"] += 1
        return answer

    def hoard_sessions(self, pipe):
        self.ask(pipe, "open_session")

    def hoard_results(self, pipe):
        if client := self.ask(pipe, "open_session").get("client"):
            for seq in itertools.takewhile(lambda _: not self.done.is_set(), range(1, 1025)):
                self.ask(pipe, "set_attr", path=f"{VOLUMES[1]}/missing", client=client, seq=seq)

    def fill(self, pipe):
        """Imports long names until there is no room, and goes on creating."""
        if not self.answers["create no_space"]:
            listing, batch = self.folder / "greedy.list", random.getrandbits(32)
            listing.write_text("".join(f"/{batch}/{n:06}{random.randbytes(100).hex()}\0" for n in range(NAMES_PER_IMPORT)))
            self.program.run("import", listing, "--into", VOLUMES[0], "--timeout", 5, timeout=None)
            for path in self.folder.glob("greedy.list*"):
                path.unlink()
        self.ask(pipe, "create", path=f"{VOLUMES[0]}/{random.randbytes(120).hex()}")

    def lengthen_names(self, pipe):
        short = f"{VOLUMES[1]}/{random.getrandbits(40)}"
        self.ask(pipe, "create", path=short)
        self.ask(pipe, "rename", to=short + random.randbytes(120).hex(), **{"from": short})

    def list_pages(self, pipe):
        for entry in self.ask(pipe, "list", path=VOLUMES[0], limit=3).get("entries", []):
            self.ask(pipe, "list", path=f"{VOLUMES[0]}/{entry['name']}", limit=300)
        time.sleep(0.02)

    def cross_volumes(self, pipe):
        self.ask(pipe, "rename", to=f"{VOLUMES[1]}/missing", **{"from": f"{VOLUMES[0]}/missing"})
        self.ask(pipe, "set_attr", path=VOLUMES[0])

    def trespass(self, pipe):
        register = random.choice(self.places.registers)
        pipe.call("trespass", "stat", path=register)
        pipe.call("trespass", "list", path="/")
        pipe.call("trespass", "delete", path=register)
        pipe.call("trespass", "rename", to=f"{VOLUMES[1]}/taken", **{"from": register})
        pipe.call("trespass", "create", path=f"{VOLUMES[1]}/borrowed", client=self.victim, seq=1)
        time.sleep(0.1)


def check_tenants(history):
    for call in history.of("trespass"):
        if call.error not in {"denied"} | REFUSALS | DOUBTS:
            yield "tenants are isolated", f"{call}\n  was not denied"
    for call in history.of("newcomer"):
        if not call.ok:
            yield "tenants are isolated", f"{call}\n  failed although every node was up"
    for call in history.calls:
        if call.error == "no_space":
            yield "tenants are isolated", f"{call}\n  was refused for another tenant's use of memory"
    for peak in history.notes("peak"):
        if peak["mib"] > (bound := most_resident_mib(peak["roles"])):
            yield "memory is bounded", f"{peak['name']} took {peak['mib']} MiB of {bound:.0f}"
    for note in history.notes("greedy"):
        for limit in ("create no_space", "open_session beyond its share"):
            if not note["answers"].get(limit):
                yield "untried", f"the greedy tenant never met `{limit}`, so that is untried: {json.dumps(note['answers'])}"
