"""An archiver that runs beside the faults, moments to restore from it, and two clients that roll their volumes back.

One gets its files from the trash. The other's are revived, while a collector erases what the floor lets it see.
"""

from __future__ import annotations

import base64
import itertools
import random
import signal
import time
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from history import History
from program import Pipe
from tree import PATIENT_SECONDS

from workloads import Clients

# The journal is stored once a second. This allows for a busy machine.
LAG_SECONDS = 10
JUDGED_MOMENTS = 3
# An archive has times in milliseconds.
PRECISION_SECONDS = 0.002
ROLLBACK_ATTEMPTS = 8


def now() -> str:
    return datetime.now().astimezone().isoformat(timespec="milliseconds")


class Archive:
    def __init__(self, clients: Clients, place: Path) -> None:
        self.clients, self.recorder, self.place = clients, clients.recorder, place
        # Each has its time of day, and the times of the record between which a restore of it counts as a read.
        self.moments: list[tuple[str, float, float]] = []
        # The judge of the change feed passes over volumes whose names lack the recording's tag.
        self.volume, self.collected = (f"/back-{random.getrandbits(32):x}" for _ in range(2))
        self.log = place.with_suffix(".log")
        self.archiver = self.launch()
        for job in (self.mark_moments, self.supervise, self.undelete, self.revive, self.collect):
            clients.start_with(Pipe(clients.program, self.recorder, PATIENT_SECONDS), job)

    def launch(self) -> Any:
        self.log.write_text("")
        with open(self.log, "a") as log:
            return self.clients.program.spawn("archive", "run", "--to", self.place, stdout=log, stderr=log)

    def close(self) -> None:
        """An archiver may refuse to start while the cluster is down. Once it has begun, it runs until it is stopped."""
        self.archiver.kill()
        status, said = self.archiver.wait(), self.log.read_text()
        self.recorder.note("archiver", status=status, said=said)
        if status != -signal.SIGKILL and "archiving to" in said:
            self.recorder.note("trouble", what=f"the archiver ended by itself with status {status}: {said[-400:]}", promise="archives keep up")

    def supervise(self, _pipe: Pipe) -> None:
        """Starts the archiver again when it ends, and kills it now and then."""
        while not self.clients.done.wait(1):
            if self.archiver.poll() is not None or random.random() < 0.03:
                self.close()
                self.archiver = self.launch()

    def mark(self, pipe: Pipe) -> tuple[str, float, float]:
        """The moment has every write that ended before it, and none that is later than a write which began after it."""
        t0 = self.recorder.now() - PRECISION_SECONDS
        moment = now()
        time.sleep(PRECISION_SECONDS)
        pipe.insist("setup", "open_session")
        return moment, t0, self.recorder.now()

    def mark_moments(self, pipe: Pipe) -> None:
        while not self.clients.done.wait(random.uniform(1, 5)):
            self.moments.append(self.mark(pipe))

    def finish(self) -> list[tuple[str, float, float]]:
        """Loses the site a few seconds after its last write. Gives the moments to restore, of which `latest` must succeed."""
        t0 = self.recorder.now()
        time.sleep(LAG_SECONDS)
        self.archiver.kill()
        earlier = random.sample(self.moments, min(JUDGED_MOMENTS, len(self.moments)))
        return [*sorted(earlier), ("latest", t0, self.recorder.now())]

    def listing(self, pipe: Pipe, volume: str) -> dict[str, list[Any]]:
        entries: dict[str, list[Any]] = {}
        page: dict[str, Any] = {"next": ""}
        while page.get("next") is not None:
            page = pipe.insist("setup", "scan", path=volume, start=page["next"], full=True)
            entries |= {entry["name"]: [entry["id"], entry["size"], entry.get("data")] for entry in page["entries"]}
        return entries

    def meddle(self, pipe: Pipe) -> None:
        """Writes at random among a few names, so that many of the writes fail."""
        path = lambda: "/".join([self.volume, *random.choices("abcd", k=random.choice([1, 1, 2, 2, 3]))])
        for _ in range(50):
            size = random.randrange(1000)
            sized = [{"op": op, "path": path(), "size": size} for op in ("create", "set_attr")]
            others = [{"op": op, "path": path()} for op in ("mkdir", "delete")]
            writes: list[Any] = [*sized, *others, {"op": "rename", "from": path(), "to": path()}]
            pipe.insist("setup", **random.choice(writes), **self.clients.identity(pipe))

    def kill_files(self, pipe: Pipe) -> None:
        """Overwrites files and deletes them for good. No data is written twice."""
        for _ in range(12):
            path, data = f"{self.collected}/{random.choice('abyz')}", base64.b64encode(b"%d" % next(self.clients.unique)).decode()
            writes: list[Any] = [{"op": "create", "data": data}, {"op": "set_attr", "data": data}, {"op": "delete", "recursive": True, "permanent": True}]
            pipe.insist("setup", path=path, **random.choice(writes), **self.clients.identity(pipe))

    def command(self, *words: object) -> None:
        while self.clients.program.run(*words).returncode != 0 and self.clients.going():
            time.sleep(0.1)

    def collect(self, pipe: Pipe) -> None:
        while not self.clients.done.wait(0.2):
            page = pipe.call("setup", "collect_list", path=self.collected)
            if page.get("entries"):
                self.recorder.note("erased", contents=[[entry["id"], entry.get("data")] for entry in page["entries"]])
                pipe.call("setup", "collect_forget", path=self.collected, receipt=page["receipt"])

    def undelete(self, pipe: Pipe) -> None:
        self.roll_back(pipe, self.volume, self.meddle, lambda: ROLLBACK_ATTEMPTS)

    def revive(self, pipe: Pipe) -> None:
        """The first floor is long. Every other one ends at about the time of the rollback, which is then tried once."""
        floors = itertools.cycle([3600, 2, 3600, 3])

        def set_floor() -> int:
            self.command("collect", "on", self.collected, "--overwrites", "--floor", f"{(floor := next(floors))}s")
            with self.clients.splitting:
                self.clients.program.run("split", self.collected, "--at", "m", "--timeout", 3)
            return ROLLBACK_ATTEMPTS if floor == 3600 else 1

        self.roll_back(pipe, self.collected, self.kill_files, set_floor)

    def roll_back(self, pipe: Pipe, volume: str, meddle: Callable[[Pipe], None], prepare: Callable[[], int]) -> None:
        """`prepare` begins each round, and says how often to try its rollback."""
        pipe.insist("setup", "mkdir", path=volume)
        self.command("trash", "set", volume, "--keep", 3600)
        while self.clients.going():
            attempts = prepare()
            meddle(pipe)
            wanted, moment = self.listing(pipe, volume), self.mark(pipe)[0]
            meddle(pipe)
            for _ in range(attempts):
                if self.clients.done.wait(2):
                    return
                said = self.clients.program.run("rollback", volume, "--from", self.place, "--at", moment, "--timeout", PATIENT_SECONDS, timeout=None)
                ended, found = self.recorder.now(), self.listing(pipe, volume)
                self.recorder.note("rollback", status=said.returncode, said=said.stdout + said.stderr, wanted=wanted, found=found, ended=ended,
                                   revives=volume == self.collected)
                if said.returncode == 0:
                    break


def check_archives(history: History) -> Iterator[tuple[str, str]]:
    """What a restore gives is judged as a read, with the other calls. A moment in a gap may be refused."""
    restores, rollbacks = history.notes("unarchived"), [note for note in history.notes("rollback") if note["status"] == 0]
    for note in restores:
        if note["status"] != 0 and note["moment"] == "latest":
            yield "archives keep up", f"the newest moment cannot be restored: {note['said']}"
    for note in rollbacks:
        if note["found"] != note["wanted"]:
            yield "rollbacks", f"at {note['t']:.1f}: a rollback succeeded, and left {note['found']}\n  in place of {note['wanted']}"
    erased = {(id, data): note["t"] for note in reversed(history.notes("erased")) for id, data in note["contents"]}
    for note in history.notes("rollback"):
        for name, (id, _, data) in note["found"].items():
            if (id, data) in erased and erased[id, data] < note["ended"]:
                yield "rollbacks", f"at {note['t']:.1f}: {name} has the contents {id, data}, which a collector erased at {erased[id, data]:.1f}"
    has_both = {note["revives"] for note in rollbacks} == {False, True}
    if restores and not (has_both and any(note["status"] == 0 and note["moment"] != "latest" for note in restores)):
        yield "untried", "one of the volumes was never rolled back, or no earlier moment could be restored, so that is untried"
