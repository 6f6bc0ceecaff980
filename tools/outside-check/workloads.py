"""Clients, each its own process, whose requests are made so that a wrong answer shows."""

import collections
import contextlib
import copy
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from history import is_settled
from program import Pipe

VOLUMES = 4
SHUTTLES = 2
ROOM = 6  # Files that fit under each quota.
FILE_BYTES = 10
PAUSE = 0.01
REMEMBERED = 1024  # Answers that a session keeps.


class Places:
    """Where each workload works. Several volumes, so that there are several shards."""

    def __init__(self, tag):
        self.volumes = v = [f"/{tag}-{index}" for index in range(VOLUMES)]
        self.registers = [f"{volume}/register" for volume in v]
        self.kept = [f"{volume}/kept" for volume in v]
        self.sessions = f"{v[1]}/once-each"
        self.leased = [f"{v[0]}/leased", f"{v[3]}/leased"]
        self.limited = [f"{v[1]}/few-names", f"{v[2]}/few-bytes/inner"]
        self.shuttles = [[f"{volume}/shuttle{n}" for volume in v] for n in range(SHUTTLES)]

    def stop(self, shuttle, hop):
        """A shuttle is one file that moves round the volumes, under a new name at every hop."""
        return f"{self.shuttles[shuttle][hop % VOLUMES]}/{hop}"

    def turn(self, hop):
        """A directory moves in the same way within one volume, with a file deep inside it."""
        return f"{self.volumes[2]}/turn/{hop % 2}/{hop}"

    def make(self, pipe):
        outer = self.limited[1].removesuffix("/inner")
        for path in [*self.volumes, *self.kept, self.sessions, outer, *self.limited, *sum(self.shuttles, [])]:
            pipe.insist("setup", "mkdir", path=path)
        for below in ("", "/0", "/1", "/0/0", "/0/0/a", "/0/0/a/b"):
            pipe.insist("setup", "mkdir", path=f"{self.volumes[2]}/turn{below}")
        for path in [*self.registers, *self.leased, f"{self.turn(0)}/a/b/file"]:
            pipe.insist("setup", "create", path=path)
        for shuttle in range(SHUTTLES):
            pipe.insist("setup", "create", path=self.stop(shuttle, 0), size=FILE_BYTES)
        pipe.insist("setup", "quota_set", path=self.limited[0], names=ROOM)
        pipe.insist("setup", "quota_set", path=outer, bytes=ROOM * FILE_BYTES)

    def read_volume(self, ask):
        """A volume's attributes are kept twice, in itself and in `/`, and must never differ."""
        ask("volume", "stat", path=self.volumes[1])
        ask("volume", "list", path="/", after=self.volumes[0][1:], limit=1)

    def read_all(self, ask):
        self.read_volume(ask)
        for path in self.registers + self.leased:
            ask("register", "stat", path=path)
        for path in sum(self.shuttles, []):
            ask("shuttle", "list", path=path)
        for path in self.kept + self.limited:
            ask("names", "quota_get", path=path)
            read_pages(ask, "names", path)
        read_pages(ask, "session", self.sessions)


def read_pages(ask, work, path):
    page = ask(work, "list", path=path)
    while page.get("more"):
        page = ask(work, "list", path=path, after=page["entries"][-1]["name"])


class Clients:
    def __init__(self, program, recorder, places, gateway=None):
        self.program, self.recorder, self.places, self.gateway = program, recorder, places, gateway
        self.turned = 0
        self.unique = itertools.count(1)
        self.touched = collections.deque(maxlen=4)
        self.done = threading.Event()
        self.threads = []
        # Held while the TTL is short, so that workloads which count on long sessions open none then.
        self.long_ttl = threading.Lock()
        # Held by the client that splits directories by hand, and by whoever needs it to stop.
        self.splitting = threading.Lock()

    def jobs(self):
        jobs = [(self.write_registers,)] * 3 + [(self.read,)] * 4 + [(self.keep_names,)] * 2
        jobs += [(self.fill, path) for path in self.places.limited * 2]
        jobs += [(self.hold_leases, path) for path in self.places.leased * 2]
        jobs += [(self.shuttle, n) for n in range(SHUTTLES)] + [(self.repeat,)]
        jobs += [(self.turn,), (self.write_volume,), (self.read_moving,), (self.intrude,), (self.tally,)]
        return jobs + [(self.read_leased,)] + [(self.use_briefly, idle) for idle in (0.1, 1, 4)]

    def timeout(self, index, _job):
        """Impatient clients are the ones that get `unknown` and `unavailable`."""
        return 5 if index % 2 else 0.3

    def start(self, jobs=None):
        for index, job in enumerate(jobs or self.jobs()):
            self.start_with(self.pipe_for(job[0], self.timeout(index, job[0])), *job)

    def start_with(self, pipe, job, *args):
        thread = threading.Thread(target=self.run, args=(pipe, job, *args), daemon=True)
        thread.start()
        self.threads.append(thread)

    @contextlib.contextmanager
    def more(self, program, jobs=("write_registers", "keep_names", "read_registers")):
        """For a while, a few more clients, which run as `program` and so may be on one side of a partition."""
        extra = copy.copy(self)
        extra.program, extra.gateway, extra.done, extra.threads = program, None, threading.Event(), []
        extra.timeout = lambda *_: 1
        extra.start([(getattr(extra, job),) for job in jobs])
        try:
            yield
        finally:
            extra.finish()

    def pipe_for(self, job, timeout):
        if self.gateway and job not in (self.repeat, self.tally):
            return self.gateway.pipe(self.recorder, timeout)
        return Pipe(self.program, self.recorder, timeout)

    def run(self, pipe, job, *args):
        try:
            job(pipe, *args)
            pipe.close()
        except Exception as error:
            self.recorder.note("trouble", what=f"the client {job.__name__} failed: {error!r}")

    def finish(self):
        self.done.set()
        for thread in self.threads:
            thread.join()

    def going(self):
        return not self.done.wait(random.random() * 2 * PAUSE)

    def write_registers(self, pipe):
        seen = {}
        while self.going():
            path = random.choice(self.places.registers)
            guard = {"if_version": seen[path]} if path in seen and random.random() < 0.3 else {}
            answer = pipe.call("register", "set_attr", path=path, size=next(self.unique), **guard)
            if answer["ok"]:
                seen[path] = answer["version"]

    def write_pages(self, pipe):
        """Renames that fail, but take several pages of the log and of a journal. A small write shares its page with the next."""
        while self.going():
            path = random.choice(self.places.volumes) + f"/{'x' * 250}" * 16
            pipe.exchange({"op": "rename", "from": path, "to": path})

    def read_registers(self, pipe):
        while self.going():
            pipe.call("register", "stat", path=random.choice(self.places.registers))

    def read(self, pipe):
        places = self.places
        while self.going():
            pipe.call("register", "stat", path=random.choice(places.registers))
            if self.touched:
                pipe.call("names", "stat", path=self.touched[-1])
            pipe.call("names", "list" if random.random() < 0.03 else "quota_get", path=random.choice(places.limited))
            for path in random.sample(random.choice(places.shuttles), VOLUMES):
                pipe.call("shuttle", random.choice(["list", "list", "quota_get"]), path=path)

    def keep_names(self, pipe):
        """Leaves most of its files for good, whatever the answer, for the last reads to judge."""
        while self.going():
            path = f"{random.choice(self.places.kept)}/{next(self.unique)}"
            made = pipe.call("names", "create", path=path, size=FILE_BYTES)
            self.touched.append(path)
            if made["ok"] and random.random() < 0.3:
                pipe.call("names", "delete", path=path)

    def fill(self, pipe, directory):
        mine = collections.deque()
        while self.going():
            if mine and random.random() < 0.35:
                pipe.insist("names", "delete", path=mine.popleft())
                continue
            path = f"{directory}/{next(self.unique)}"
            # Under an identity, so that no doubt is left to blur the count.
            identity = self.identity(pipe)
            if pipe.insist("names", "create", path=path, size=FILE_BYTES, **identity)["ok"]:
                mine.append(path)

    def open_long_session(self, pipe):
        with self.long_ttl:
            return pipe.insist("setup", "open_session")["client"]

    def use_briefly(self, pipe, idle):
        """Writes in a new session, idles, and goes on. Through a gateway it also closes the session during a write."""
        with ThreadPoolExecutor(1) as pool:
            while self.going():
                client = pipe.insist("session", "open_session")["client"]
                write = lambda seq: pipe.call("session", "create", path=f"{self.places.sessions}/{client}-{seq}", client=client, seq=seq)
                write(1)
                for seq in (2, 3) if idle < 2 else (2,):
                    self.done.wait(idle)
                    write(seq)
                    write(seq - 1)
                if self.gateway and idle < 2:
                    racing = pool.submit(write, 4)
                    pipe.call("session", "close_session", client=client)
                    racing.result()
                write(4)
                write(5)

    def identity(self, pipe):
        if getattr(pipe, "opened", 0) < time.monotonic() - 20:
            pipe.client, pipe.opened = self.open_long_session(pipe), time.monotonic()
            pipe.seqs = itertools.count(1)
        return {"client": pipe.client, "seq": next(pipe.seqs)}

    def hold_leases(self, pipe, path):
        while self.going():
            term = random.choice([100, 400, 1500])
            lease = pipe.call("lease", "lease_acquire", path=path, ttl_ms=term)
            if not lease["ok"]:
                continue
            held = {"path": path, "token": lease["token"]}
            if random.random() < 0.3:
                pipe.call("lease", "lease_renew", **held)
            # Most holders write on until they are fenced.
            writes = random.choice([3, 10_000, 10_000])
            for _ in range(writes):
                answer = pipe.call("register", "set_attr", size=next(self.unique), **held)
                if answer.get("error") == "lease_lost" or not self.going():
                    break
            else:
                pipe.call("lease", "lease_release", **held)

    def shuttle(self, pipe, n):
        for hop in itertools.count(1):
            if not self.going():
                return
            ends = {"from": self.places.stop(n, hop - 1), "to": self.places.stop(n, hop)}
            pipe.insist("shuttle", "rename", **ends)

    def turn(self, pipe):
        while self.going():
            ends = {"from": self.places.turn(self.turned), "to": self.places.turn(self.turned + 1)}
            pipe.insist("shuttle", "rename", **ends)
            self.turned += 1

    def write_volume(self, pipe):
        while self.going():
            pipe.call("volume", "set_attr", path=self.places.volumes[1], owner=next(self.unique))

    def read_moving(self, pipe):
        while self.going():
            hop = self.turned
            for near in random.sample([max(hop - 1, 0), hop, hop, hop + 1], 4):
                pipe.call("shuttle", "stat", path=f"{self.places.turn(near)}/a/b/file")
            self.places.read_volume(pipe.call)

    def intrude(self, pipe):
        while self.going():
            pipe.call("register", "set_attr", path=random.choice(self.places.leased), size=next(self.unique))

    def read_leased(self, pipe):
        while self.going():
            pipe.call("register", "stat", path=random.choice(self.places.leased))

    def tally(self, pipe):
        """Numbers one long session's writes with gaps, and repeats them on both sides of what is kept."""
        latecomer, client = Pipe(self.program, self.recorder, 1), self.open_long_session(pipe)
        fields, seqs = {"path": f"{self.places.volumes[3]}/once{client}", "client": client}, [0]
        answer, guards = pipe.insist("setup", "create", path=fields["path"]), {}
        while self.going():
            for _ in range(3):
                seqs.append(seqs[-1] + random.choice([1, 1, 2, REMEMBERED + 1, 10**9]))
                guards[seqs[-1]] = {"if_version": answer["version"]} if "version" in answer else {}
                answer = pipe.insist("tally", "set_attr", **fields, seq=seqs[-1], **guards[seqs[-1]])
            age = random.choice([REMEMBERED - 1, REMEMBERED, random.randrange(REMEMBERED), random.randrange(len(seqs))])
            seq = seqs[max(1, len(seqs) - 1 - age)]
            latecomer.call("tally", "set_attr", **fields, seq=seq, **guards[seq])
        latecomer.close()

    def repeat(self, pipe):
        """Sends every write from two processes at once, and old ones again from a third."""
        twin, latecomer = Pipe(self.program, self.recorder, 2), Pipe(self.program, self.recorder, 1)
        with ThreadPoolExecutor(2) as pool:
            while self.going():
                client, sent = self.open_long_session(pipe), []
                for seq, request in enumerate(self.errands(client), 1):
                    sent.append(request | {"client": client, "seq": seq})
                    both = list(pool.map(lambda p: p.call("once", **sent[-1]), [pipe, twin]))
                    while not any(map(is_final, both)) and self.going():
                        both = [twin.call("once", **sent[-1])]
                    latecomer.call("once", **random.choice(sent[-REMEMBERED:]))
                    if not any(map(is_settled, both)) or not self.going():
                        break
        twin.close()
        latecomer.close()

    def errands(self, client):
        """Writes whose answers would change if one of them ran twice, or not at all."""
        here, there, counter = (f"{volume}/once{client}" for volume in random.sample(self.places.volumes, 3))
        yield {"op": "create", "path": counter}
        while True:
            yield {"op": "create", "path": here}
            yield {"op": "create", "path": here, "mode": 0}
            yield {"op": "rename", "from": here, "to": there}
            yield {"op": "set_attr", "path": counter}
            yield {"op": "delete", "path": there}


def is_final(answer):
    return is_settled(answer) or answer["error"] == "session_expired"
