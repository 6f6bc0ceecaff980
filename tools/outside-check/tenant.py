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

from cluster import wait_for
from history import DOUBTS, REFUSALS
from program import Pipe

NAME = "greedy"
VOLUMES = ["/greedy-0", "/greedy-1"]
MEMORY_LIMIT_MIB = 64
NAMES_PER_IMPORT = 200_000
# No node has more client connections than this in a run.
CONNECTIONS = 128
# A pipe has one call in flight, so it takes many to open a tenant's share of sessions before the first ones expire.
HOARDERS, OPENS_AT_ONCE = 16, 32
LIMITS = ("create no_space", "open_session beyond its share")
# The share that docs/limits.md gives for this memory limit and two lanes is about 10,000, or half of this table.
SESSION_TABLE = MEMORY_LIMIT_MIB * 2**20 // 8 // (192 * 2)


def most_resident_mib(roles):
    """The sum in docs/memory.md, for one hostile tenant."""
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
        attacks = [self.hoard_sessions] * HOARDERS + [self.hoard_results, self.lengthen_names, self.list_pages, self.trespass]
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
        return self.count(op, pipe.exchange({"op": op, **fields}))

    def count(self, op, answer):
        is_share = op == "open_session" and answer.get("error") == "overloaded" and "sessions" in answer["message"]
        self.answers[f"{op} {'beyond its share' if is_share else answer.get('error', 'ok')}"] += 1
        return answer

    def hoard_sessions(self, pipe):
        """Begins once the shard is full, since an import needs a session of its own."""
        if self.answers[LIMITS[0]]:
            answers = [self.count("open_session", answer) for answer in pipe.exchange_all([{"op": "open_session"}] * OPENS_AT_ONCE)]
            if all(answer["ok"] for answer in answers):
                return
        self.done.wait(1)

    def reach_limits(self, seconds):
        """Waits until the tenant has been refused both memory and a session once more."""
        before = self.answers.copy()
        has_reached = wait_for(lambda: all(self.answers[limit] > before[limit] for limit in LIMITS), seconds)
        self.recorder.note("greedy-limits", has_reached=has_reached, opened=self.answers["open_session ok"])

    def hoard_results(self, pipe):
        """Its sessions are opened while the tenant may still have some, and are used in turn so that they last."""
        clients = [answer["client"] for answer in pipe.exchange_all([{"op": "open_session"}] * OPENS_AT_ONCE) if self.count("open_session", answer)["ok"]]
        for seq in itertools.takewhile(lambda _: clients and not self.done.is_set(), itertools.count(1)):
            for answer in pipe.exchange_all([{"op": "set_attr", "path": f"{VOLUMES[1]}/missing", "client": client, "seq": seq} for client in clients]):
                self.count("set_attr", answer)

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
    reached = history.notes("greedy-limits")
    # No session has expired by the first time, so all that were opened are held.
    if reached and reached[0]["opened"] > SESSION_TABLE / 2:
        yield "tenants are isolated", f"the greedy tenant opened {reached[0]['opened']} sessions, in a table of {SESSION_TABLE}"
    if reached and not any(note["has_reached"] for note in reached[1:]):
        yield "untried", "no newcomer came while the greedy tenant was at its limits"
    for note in history.notes("greedy"):
        for limit in LIMITS:
            if not note["answers"].get(limit):
                yield "untried", f"the greedy tenant never met `{limit}`, so that is untried: {json.dumps(note['answers'])}"
