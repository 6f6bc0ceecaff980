"""The record: one JSON object a line, timed by the recording machine's monotonic clock.

A line with `req` is a call: `work` names its workload, `t0` is from before it was sent and `t1`
from after its answer `ans` was read. Any other line is a note of the kind `note`. Every record
has volumes of its own, so records from different machines need no common clock.
"""

import json
import math
import threading
import time
from collections import defaultdict
from dataclasses import dataclass

REFUSALS = {"overloaded", "unavailable"}
DOUBTS = {"unknown", "session_expired"}
READS = {"stat", "list", "quota_get", "scan"}


def is_settled(answer):
    """Whether the service ran the request, and so the answer says something about its state."""
    return answer.get("error") not in REFUSALS | DOUBTS


def service_of(work, request):
    """What an answer to this request shows to be served: a volume's reads or its writes. None if its workload does not show that."""
    if work in ("register", "names", "shuttle"):
        return (request.get("path") or request["from"]).split("/")[1], "read" if request["op"] in READS else "write"


def grouped(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


@dataclass(eq=False)
class Call:
    work: str
    t0: float
    t1: float
    req: dict
    ans: dict
    copy: bool = False  # Read from a restored backup; t0 and t1 are then the backup's.
    timeout: float = math.inf

    def __post_init__(self):
        self.op = self.req["op"]
        self.path = self.req.get("path") or self.req.get("from")
        self.ok = self.ans["ok"]
        self.error = self.ans.get("error")
        self.settled = is_settled(self.ans)
        self.may_have_happened = self.ok or self.error in DOUBTS

    def __str__(self):
        return f"[{self.t0:.4f}, {self.t1:.4f}] {json.dumps(self.req)} -> {json.dumps(self.ans)[:300]}"


class Recorder:
    def __init__(self, path, resume_at=None):
        self.file = open(path, "w" if resume_at is None else "a", buffering=1)
        self.origin = time.monotonic() - (resume_at or 0)
        self.lock = threading.Lock()
        # The longest that any client insists. It is lowered once the run has failed for a cluster that does not recover.
        self.patience = math.inf
        # For each service, when the latest of its answered calls began.
        self.served = {}

    def now(self):
        return time.monotonic() - self.origin

    def write(self, **line):
        with self.lock:
            self.file.write(json.dumps(line, separators=(",", ":")) + "\n")
            if "req" in line and is_settled(line["ans"]) and (service := service_of(line["work"], line["req"])):
                self.served[service] = max(line["t0"], self.served.get(service, 0))

    def has_served_all(self, since):
        with self.lock:
            return all(t0 > since for t0 in self.served.values())

    def note(self, kind, **fields):
        self.write(note=kind, t=self.now(), **fields)


class History:
    def __init__(self, lines):
        self.lines = lines
        self.calls = [Call(**line) for line in lines if "req" in line]
        self.calls.sort(key=lambda call: call.t0)

    @classmethod
    def load(cls, path):
        with open(path) as file:
            return cls([json.loads(line) for line in file])

    def notes(self, kind):
        return [line for line in self.lines if line.get("note") == kind]

    def of(self, work):
        return [call for call in self.calls if call.work == work]
