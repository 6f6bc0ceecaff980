"""Clients that use the namespace as a storage provider would. `storage_check.py` judges them.

- *Tellers* move bytes between files in transactions, so every page of those files has the same sum.
- *Jobs* build a directory, and exchange it with the output if they still hold the lock.
- *Uploaders* lease a file, carry it to another volume and back, and replace another file with it.
- *Collectors* list and forget the dead files.

Every write is numbered and repeated until it is answered, so none is left in doubt.
"""

from __future__ import annotations

import base64
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from program import Pipe

from workloads import Clients

Answer = dict[str, Any]

ACCOUNTS = "agmsz"
BALANCE = 1000
# How long the dead files of the last deletes may take to be freed.
REAPING_SECONDS = 30


def encoded(number: int) -> str:
    """Some are large, since those travel between partitions in another way."""
    return base64.b64encode(b"%8d" % number * (200 if number % 4 == 0 else 1)).decode()


def contents(number: int) -> Answer:
    return {"size": number, "data": encoded(number), "xattrs": {"copy": encoded(number)}}


class Storage:
    def __init__(self, clients: Clients) -> None:
        self.clients = clients
        # The judge of the change feed passes over volumes whose names lack the recording's tag.
        self.volume, self.abroad = (f"/store-{random.getrandbits(32):x}" for _ in range(2))
        self.made: set[int] = set()
        self.reported: set[int] = set()

    def start(self) -> None:
        self.clients.start_with(self.new_pipe(), self.run)

    def new_pipe(self) -> Pipe:
        return Pipe(self.clients.program, self.clients.recorder, random.choice([0.3, 5]))

    def run(self, pipe: Pipe) -> None:
        self.set_up(pipe)
        steps = [self.transfer, self.commit_job, self.upload, self.collect, self.look] * 2
        with ThreadPoolExecutor(len(steps) + 1) as pool:
            list(pool.map(self.repeat, [*steps, self.split]))
        self.take_stock(pipe)

    def repeat(self, step: Callable[[Pipe], None]) -> None:
        pipe = self.new_pipe()
        while not self.clients.done.wait(random.uniform(0, 0.1)):
            step(pipe)
        pipe.close()

    def write(self, pipe: Pipe, work: str, op: str, **fields: Any) -> Answer:
        answer: Answer = pipe.insist(work, op, **fields, **self.clients.identity(pipe))
        if op == "create" and answer["ok"]:
            self.made.add(answer["id"])
        return answer

    def must(self, pipe: Pipe, op: str, **fields: Any) -> Answer:
        """A write that no other client can get in the way of."""
        return self.write(pipe, "store-step", op, **fields)

    def fresh_path(self) -> str:
        return f"{self.volume}/{random.choice(ACCOUNTS)}-{next(self.clients.unique)}"

    def set_up(self, pipe: Pipe) -> None:
        for path in (self.abroad, f"{self.volume}/accounts", f"{self.volume}/output/part"):
            self.must(pipe, "mkdir", path=path, parents=True)
        self.must(pipe, "collect_set", path=self.volume, on=True)
        self.must(pipe, "trash_set", path=self.volume, keep_s=2)
        for name in ACCOUNTS:
            self.must(pipe, "create", path=f"{self.volume}/accounts/{name}", **contents(BALANCE))
        for name in ("lock", "output/part/token"):
            self.must(pipe, "create", path=f"{self.volume}/{name}", **contents(0))

    def split(self, _: Pipe) -> None:
        path = random.choice([self.volume, f"{self.volume}/accounts"])
        self.clients.done.wait(1)
        with self.clients.splitting:
            self.clients.program.run("split", path, "--at", random.choice("bhnt"), "--timeout", 3)

    def look(self, pipe: Pipe) -> None:
        pipe.call("store-accounts", "list", path=f"{self.volume}/accounts", full=True)
        pipe.call("store-job", "stat", path=f"{self.volume}/output/part/token", full=True)

    def transfer(self, pipe: Pipe) -> None:
        accounts = f"{self.volume}/accounts"
        page, amount = pipe.insist("store-accounts", "list", path=accounts, full=True), random.randint(1, 9)
        ends = sorted(random.sample(page["entries"], 2), key=lambda entry: entry["size"])
        steps = [
            {"op": "set_attr", "path": f"{accounts}/{end['name']}", "if_version": end["version"]}
            | contents(end["size"] + change)
            for end, change in ((ends[0], amount), (ends[1], -amount))
        ]
        self.write(pipe, "store-accounts", "txn", ops=steps)

    def commit_job(self, pipe: Pipe) -> None:
        lock, staging = f"{self.volume}/lock", self.fresh_path()
        lease = self.write(pipe, "store-job", "lease_acquire", path=lock, ttl_ms=random.choice([20, 300]))
        if not lease["ok"]:
            return
        self.must(pipe, "mkdir", path=f"{staging}/part", parents=True)
        self.must(pipe, "create", path=f"{staging}/part/token", **contents(lease["token"]))
        self.must(pipe, "symlink", path=f"{staging}/link", target="part/token")
        self.clients.done.wait(random.choice([0, 0.2]))
        check = {"op": "check", "path": lock, "token": lease["token"]}
        exchange = {"op": "rename", "from": staging, "to": f"{self.volume}/output", "exchange": True}
        self.write(pipe, "store-job", "txn", ops=[check, exchange])
        self.discard(pipe, staging)

    def discard(self, pipe: Pipe, path: str) -> None:
        """Deletes a job's directory. It may be brought back, which fails if the trash has dropped it."""
        directory = pipe.insist("store-step", "stat", path=path)
        self.must(pipe, "delete", path=path, recursive=True, permanent=random.random() < 0.3, if_id=directory["id"])
        if random.random() < 0.5 and self.write(pipe, "store-trash", "undelete", id=directory["id"], to=path)["ok"]:
            pipe.insist("store-step", "stat", path=f"{path}/part/token", full=True)
            self.discard(pipe, path)

    def upload(self, pipe: Pipe) -> None:
        first, last, number = self.fresh_path(), self.fresh_path(), next(self.clients.unique)
        self.must(pipe, "mkdir", path=first)
        file = self.must(pipe, "create", path=f"{first}/upload")["id"]
        token = self.must(pipe, "lease_acquire", path=f"{first}/upload", ttl_ms=3_600_000)["token"]
        held = {"path": f"{first}/upload", "id": file, "token": token}
        self.must(pipe, "rename", **{"from": first, "to": f"{self.abroad}/{number}"})
        self.must(pipe, "set_attr", **held, **contents(number))
        self.must(pipe, "rename", **{"from": f"{self.abroad}/{number}", "to": last})
        # Each uploader has targets of its own, so none is leased by the other.
        target = f"{self.volume}/{random.choice(ACCOUNTS)}-of-{id(pipe)}"
        self.must(pipe, "rename", **{"from": f"{last}/upload", "to": target, "replace": True, "token": token})
        self.must(pipe, "lease_release", **held)
        self.must(pipe, "delete", path=last)
        pipe.insist("store-step", "stat", path=target, full=True)

    def collect(self, pipe: Pipe) -> None:
        after = None
        while (page := pipe.call("store-dead", "collect_list", path=self.volume, after=after)).get("entries"):
            self.reported.update(entry["id"] for entry in page["entries"])
            after = page["receipt"]
            self.must(pipe, "collect_forget", path=self.volume, receipt=after)

    def files_below(self, pipe: Pipe, path: str) -> Iterator[int]:
        for entry in pipe.insist("store-step", "list", path=path)["entries"]:
            if entry["kind"] == "directory":
                yield from self.files_below(pipe, f"{path}/{entry['name']}")
            yield entry["id"]

    def take_stock(self, pipe: Pipe) -> None:
        self.must(pipe, "trash_set", path=self.volume, keep_s=0)
        alive, deadline = set(self.files_below(pipe, self.volume)), time.monotonic() + REAPING_SECONDS
        self.collect(pipe)
        while self.made - alive - self.reported and time.monotonic() < deadline:
            time.sleep(0.1)
            self.collect(pipe)
        self.look(pipe)
        self.clients.recorder.note("stock", alive=sorted(alive))
