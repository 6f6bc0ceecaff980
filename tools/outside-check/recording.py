"""One recording: set up, run the clients and watchers, and read everything back at the end."""

import secrets
import time

from cluster import wait_for
from history import History, Recorder
from program import Pipe
from tree import TreeClients, TreePlaces
from watcher import Watcher
from workloads import Clients, Places

END_SECONDS = 10


class Recording:
    def __init__(self, program, path, watch_all=True, gateway=None, is_tree=False, is_one_shard=False):
        self.program, self.recorder = program, Recorder(path)
        tag = "oc" + secrets.token_hex(4)
        self.recorder.note("start", tag=tag, unix=time.time(), is_tree=is_tree, is_one_shard=is_one_shard)
        self.places = (TreePlaces if is_tree else Places)(tag)
        self.pipe = Pipe(program, self.recorder, 2)
        self.places.make(self.pipe)
        # Leases are judged with the feed's help, so both volumes that have one are always watched.
        watched = ["/" if watch_all else self.places.volumes[3], self.places.volumes[0]]
        self.watchers = [Watcher(program, self.recorder, path, tag) for path in watched]
        self.clients = (TreeClients if is_tree else Clients)(program, self.recorder, self.places, gateway)
        self.clients.start()

    def finish(self):
        self.clients.finish()
        try:
            read_back(self.program, self.pipe, self.places)
            for watcher in self.watchers:
                watcher.stop_resuming()
            ends = [self.mark_end(watcher.path) for watcher in self.watchers]
        except TimeoutError as error:
            self.recorder.note("trouble", what=f"with every fault over, the data cannot be read back: {error}", promise="readable at the end")
            ends = [0] * len(self.watchers)
        deadline = time.monotonic() + END_SECONDS
        for watcher, end in zip(self.watchers, ends):
            if not wait_for(lambda: watcher.has_reached(end), deadline - time.monotonic()):
                self.recorder.note("trouble", what=f"a watcher of {watcher.path} never reached the end of the feed")
            watcher.stop()
        for watcher in self.watchers:
            watcher.write_down()
        self.pipe.close()

    def mark_end(self, watched):
        """Makes a last change for a watcher to see, and gives its position."""
        path = f"{self.places.volumes[0] if watched == '/' else watched}/end"
        self.pipe.insist("setup", "create", path=path)
        return self.pipe.insist("setup", "stat", path=path)["id"]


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
    start = history.notes("start")[0]
    read_back(program, pipe, (TreePlaces if start.get("is_tree") else Places)(start["tag"]))
    pipe.close()
