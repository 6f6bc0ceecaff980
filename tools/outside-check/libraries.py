"""Clients that use the Python and Go libraries, which number the writes, retry them over both gateways and give the verdict."""

import json
import os
import random
import shutil
import socket
import subprocess
import threading
from pathlib import Path

from gateway import flattened, gridlog
from program import Pipe

HERE = Path(__file__).resolve().parent
ERROR_NAMES = {kind: name for name, kind in gridlog.errors.BY_NAME.items()}
TIMEOUTS = (5, 0.5)


class PythonPipe(Pipe):
    ANSWERS = {"create": lambda id: {"id": id}, "set_attr": lambda version: {"version": version}, "delete": lambda _: {}, "stat": flattened}

    def __init__(self, client, recorder):
        self.client, self.recorder, self.timeout = client, recorder, client.timeout

    def exchange(self, request):
        try:
            return {"ok": True, **self.run(**request)}
        except gridlog.errors.Error as error:
            return {"ok": False, "error": ERROR_NAMES.get(type(error), repr(error))}

    def run(self, op, **fields):
        if op == "lease_acquire":
            self.lease = self.client.lease(fields["path"], fields["ttl_ms"] / 1000)
            return {"token": self.lease.token}
        if op == "lease_release":
            return self.lease.release() or {}
        if op == "is_held":
            return {"held": self.lease.held}
        return self.ANSWERS[op](getattr(self.client, op)(**fields))

    def changes(self, path, after):
        watch = self.client.watch(path, after=after)
        while True:
            try:
                yield from ((change.position, change.path) for change in watch)
            except (gridlog.errors.Unavailable, gridlog.errors.Overloaded):
                continue

    def close(self):
        pass


class GoPipe(Pipe):
    """A connection to go_client.go."""

    def __init__(self, address, recorder, timeout):
        self.recorder, self.timeout = recorder, timeout
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(address))
            self.lines = connection.makefile("rw")

    def exchange(self, request):
        print(json.dumps(request | {"timeout": self.timeout}), file=self.lines, flush=True)
        return json.loads(self.lines.readline())

    def changes(self, path, after):
        change = self.exchange({"op": "watch", "path": path, "after": after})
        while change["ok"]:
            yield change["position"], change["path"]
            change = json.loads(self.lines.readline())
        raise RuntimeError(change["message"])

    def close(self):
        self.lines.close()


def start_go(gateways, address):
    """Builds go_client.go in a copy of the library. `go build -C clients/go ./...` must have fetched its modules."""
    folder = gateways.cluster.folder
    shutil.copytree(HERE.parents[1] / "clients/go", folder / "go")
    (folder / "go/program").mkdir()
    shutil.copy(HERE / "go_client.go", folder / "go/program")
    subprocess.run(["go", "build", "-trimpath", "-o", "client", "./program"], cwd=folder / "go", env=os.environ | {"GOPROXY": "off"}, check=True)
    process = subprocess.Popen([folder / "go/client", address, folder / "certs" if gateways.tls else "", *gateways.processes], stdout=subprocess.PIPE)
    process.stdout.readline()
    return process


class LibraryClients:
    """For each library: patient and impatient clients, a lease holder, and a watch of a volume that `gridlog watch` also follows."""

    def __init__(self, gateways, recording):
        self.recorder, self.clients, self.watches = recording.recorder, recording.clients, {}
        address, pythons = gateways.cluster.folder / "go.socket", {timeout: gateways.library(timeout) for timeout in TIMEOUTS}
        self.go = start_go(gateways, address)
        libraries = {"Python": lambda timeout: PythonPipe(pythons[timeout], self.recorder), "Go": lambda timeout: GoPipe(address, self.recorder, timeout)}
        # Its volume has no watch, which would expect every renewal to be in the record.
        leased, watched = f"{recording.places.volumes[1]}/once-held", recording.places.volumes[0]
        recording.pipe.insist("setup", "create", path=leased)
        after = pythons[TIMEOUTS[0]].watch(watched).position
        for name, pipe in libraries.items():
            for timeout in TIMEOUTS:
                self.clients.start_with(pipe(timeout), self.clients.write_registers)
                self.clients.start_with(pipe(timeout), self.clients.keep_names)
            self.clients.start_with(pipe(TIMEOUTS[0]), self.clients.read_registers)
            self.clients.start_with(pipe(TIMEOUTS[0]), self.hold_lease, name, leased)
            positions = []
            thread = threading.Thread(target=self.follow, args=(name, pipe(TIMEOUTS[0]), watched, after, positions), daemon=True)
            self.recorder.note("library-watching", library=name, path=watched, after=after)
            self.watches[name] = thread, positions
            thread.start()

    def hold_lease(self, pipe, library, path):
        """The library renews the lease, and says whether it is certainly alive. The other library's holder keeps trying to take it."""
        while not self.clients.done.wait(0.05):
            if not (lease := pipe.call("held", "lease_acquire", path=path, ttl_ms=random.choice([300, 1500])))["ok"]:
                continue
            for _ in range(random.choice([3, 100])):
                is_over, since = self.clients.done.wait(0.05), self.recorder.now()
                if is_over or not pipe.exchange({"op": "is_held"})["held"]:
                    break
                self.recorder.note("held", library=library, token=lease["token"], since=since)
            pipe.call("held", "lease_release", path=path, token=lease["token"])

    def follow(self, library, pipe, path, after, positions):
        try:
            for position, changed in pipe.changes(path, after):
                positions.append(position)
                if changed == f"{path}/end":
                    return
        except Exception as error:
            self.recorder.note("watch-failed", path=path, said=f"the {library} library raised {error!r}")

    def finish(self, seconds):
        for name, (thread, positions) in self.watches.items():
            thread.join(seconds)
            self.recorder.note("library-watched", library=name, positions=list(positions), has_ended=not thread.is_alive())

    def close(self):
        self.go.kill()
        self.go.wait()
