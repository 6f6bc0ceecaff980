"""One recording: set up, run the clients and watchers, and read everything back at the end."""

import json
import random
import secrets
import threading
import time

from history import History, Recorder
from program import Pipe
from workloads import Clients, Places


class Watcher:
    """Follows the change feed with one `gridlog watch` after another, each resuming the last.

    A stretch is what was read with no break. A new one starts only when the feed says `trimmed`.
    """

    def __init__(self, program, recorder, path, tag):
        self.program, self.recorder, self.path, self.tag = program, recorder, path, tag
        self.stretch, self.position, self.process = 0, None, None
        self.saw_end, self.done = threading.Event(), threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def run(self):
        planned = []
        while not self.done.wait(0.05):
            resume = [] if self.position is None else ["--from", self.position]
            count = planned.pop() if planned else random.choice([50, 2000])
            began, received = time.monotonic(), 0
            self.process = self.program.spawn("watch", self.path, "--json", "--count", count, *resume)
            if self.done.is_set():
                self.process.kill()
            first = self.process.stderr.readline()
            if self.position is None and first.startswith("watching"):
                self.stretch, self.position = self.stretch + 1, int(first.split()[-1])
                self.note("watching", after=self.position)
            for line in self.process.stdout:
                if line.endswith("\n"):
                    received += 1
                    self.take(line)
            # Starting a process for every thousand changes cannot keep up with a busy cluster.
            if received == count == 2000 and time.monotonic() - began < 0.5:
                planned = [50, 50, 50, 20000]
            said = first + self.process.stderr.read()
            if self.process.wait() > 0:
                self.note("watch-failed", said=said)
                if "trimmed" in said:
                    self.position = None

    def take(self, line):
        change = json.loads(line)
        previous, self.position = self.position, change["position"]
        if self.tag in line or self.position <= previous:
            self.note("change", change=change)
        if change.get("path", "").startswith(f"/{self.tag}-0/end"):
            self.saw_end.set()

    def note(self, kind, **fields):
        self.recorder.note(kind, path=self.path, stretch=self.stretch, **fields)

    def finish(self):
        self.done.set()
        self.process.kill()
        self.thread.join()


class Recording:
    def __init__(self, program, path, watch_all=True, gateway=None):
        self.program, self.recorder = program, Recorder(path)
        tag = "oc" + secrets.token_hex(4)
        self.recorder.note("start", tag=tag, unix=time.time())
        self.places = Places(tag)
        self.pipe = Pipe(program, self.recorder, 2)
        self.places.make(self.pipe)
        self.watchers = [Watcher(program, self.recorder, p, tag) for p in ["/"] * watch_all + self.places.volumes[:1]]
        self.clients = Clients(program, self.recorder, self.places, gateway)
        self.clients.start()

    def finish(self):
        self.clients.finish()
        read_back(self.program, self.pipe, self.places)
        for attempt in range(20):
            self.pipe.insist("setup", "create", path=f"{self.places.volumes[0]}/end{attempt}")
            if all(watcher.saw_end.wait(0.5) for watcher in self.watchers):
                break
        else:
            self.recorder.note("trouble", what="a watcher never reached the end of the feed")
        for watcher in self.watchers:
            watcher.finish()
        self.pipe.close()


def verify(program, recorder):
    verdict = program.run("verify", "--timeout", 60)
    recorder.note("verify", status=verdict.returncode, said=verdict.stdout + verdict.stderr)


def read_back(program, pipe, places):
    places.read_all(pipe.insist)
    verify(program, pipe.recorder)
    pipe.recorder.note("end")


def reread(program, path):
    """Adds to a finished record what the cluster holds now, after whatever has happened since."""
    history = History.load(path)
    last = max(line.get("t1", line.get("t")) for line in history.lines)
    pipe = Pipe(program, Recorder(path, resume_at=last + 1), 2)
    read_back(program, pipe, Places(history.notes("start")[0]["tag"]))
    pipe.close()
